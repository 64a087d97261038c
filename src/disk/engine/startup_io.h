#pragma once

#include <functional>

#include "disk/device/device.h"
#include "runtime/runtime.h"

namespace evac::store {

/// Attempts after which an error counts as persistent. At an error rate of 0.5, one request in
/// four billion fails them all.
inline constexpr uint32_t kMaximumAttempts = 32;

/// Bounds the attempts of one request. A real disk takes seconds to report a bad sector, and has
/// retried it by then, so a slow failure is repeated only once.
class RetryBudget {
 public:
  /// Call after a failed attempt. Returns true if another is allowed.
  bool consume_attempt() {
    ++failure_count_;
    return failure_count_ < 2 || (failure_count_ < kMaximumAttempts && get_now() < deadline_);
  }

 private:
  uint32_t failure_count_ = 0;
  TimePoint deadline_ = get_now() + 2s;
};

/// Reads for start-up, which must not mistake a transient fault for the contents of the disk.
/// Repeats the read until `is_valid` accepts the bytes, the same bytes are returned twice in a row,
/// or the attempts are exhausted. Fails only if no attempt returned bytes.
Task<Result<Buffer>> read_until_stable(Device& device, uint64_t offset, size_t size,
                                       std::function<bool(const Buffer&)> is_valid);

}  // namespace evac::store
