#include "tools/loadgen/workload.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/random.h"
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

size_t Workload::get_request_size(uint64_t offset) const {
  if (!minimum_request_size) return request_size;
  const double first_weight = 1 / std::sqrt(static_cast<double>(*minimum_request_size));
  const double end_weight = 1 / std::sqrt(2 * static_cast<double>(request_size));
  const double weight = std::lerp(first_weight, end_weight, Random(offset).draw_fraction());
  return std::clamp(std::bit_floor(static_cast<size_t>(1 / (weight * weight))),
                    *minimum_request_size, request_size);
}

uint64_t Workload::get_request_shift(uint64_t offset) const {
  if (!is_unaligned) return 0;
  const uint64_t spare_sectors = (request_size - get_request_size(offset)) / kSectorSize;
  return Random(~offset).draw_below(spare_sectors + 1) * kSectorSize;
}

double Workload::get_rate(WallTime time) const {
  return time.time_since_epoch() / 1s % 2 == 0 ? rate : rate / burst_factor;
}

Result<void> validate_workload(const Workload& workload) {
  const size_t size = workload.request_size;
  if (!std::has_single_bit(size) || size < kSectorSize || size > kMaximumRequestSize) {
    return make_error(ErrorCode::invalid_argument,
                      "--request-size={} is not a power of two from 4KiB to 4MiB", size);
  }
  if (const size_t minimum_size = workload.minimum_request_size.value_or(size);
      !std::has_single_bit(minimum_size) || minimum_size < kSectorSize || minimum_size > size) {
    return make_error(ErrorCode::invalid_argument,
                      "--minimum-request-size={} is not a power of two from 4KiB to "
                      "--request-size={}",
                      minimum_size, size);
  }
  if (workload.duration <= 0s) {
    return make_error(ErrorCode::invalid_argument, "--duration={}s is not positive",
                      to_seconds(workload.duration));
  }
  return {};
}

}  // namespace evac::bench
