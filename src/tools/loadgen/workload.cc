#include "tools/loadgen/workload.h"

#include <algorithm>
#include <bit>

#include "base/sector_format.h"

namespace evac::bench {
namespace {

constexpr size_t kMaximumRequestSize = 4 * kMiB;

}  // namespace

size_t Workload::get_queue_depth() const {
  if (queue_depth) return *queue_depth;
  // An open loop must not be held back by its own limit during a short stall.
  if (rate > 0) return std::min<size_t>(4096, 256 * kMiB / request_size);
  return std::min<size_t>(16, 16 * kMiB / request_size);
}

Result<void> validate_workload(const Workload& workload) {
  const size_t size = workload.request_size;
  if (!std::has_single_bit(size) || size < kSectorSize || size > kMaximumRequestSize) {
    return make_error(ErrorCode::invalid_argument,
                      "--request-size={} is not a power of two from 4KiB to 4MiB", size);
  }
  if (workload.duration <= 0s) {
    return make_error(ErrorCode::invalid_argument, "--duration={}s is not positive",
                      to_seconds(workload.duration));
  }
  return {};
}

}  // namespace evac::bench
