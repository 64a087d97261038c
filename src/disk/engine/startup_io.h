#pragma once

#include <functional>

#include "disk/device/forwarding_device.h"
#include "runtime/runtime.h"

namespace evac::store {

/// Attempts after which an error counts as persistent. At an error rate of 0.5, one request in
/// four billion fails them all.
inline constexpr uint32_t kMaximumAttempts = 32;

/// A drive takes seconds to report a bad sector, and has retried it by then.
inline constexpr Duration kSlowFailureTime = 1s;

/// Allows kMaximumAttempts attempts of one request, but none after a slow failure.
class RetryBudget {
 public:
  /// Call after each failed attempt. Returns true if another is allowed.
  bool consume_attempt() {
    const Duration duration = get_now() - std::exchange(attempt_start_time_, get_now());
    return ++failure_count_ < kMaximumAttempts && duration < kSlowFailureTime;
  }

 private:
  uint32_t failure_count_ = 0;
  TimePoint attempt_start_time_ = get_now();
};

/// Reads for start-up, which must not mistake a transient fault for the contents of the disk.
/// Repeats the read until `is_valid` accepts the bytes, the same bytes are returned twice in a row,
/// an error is slow, or the attempts are exhausted. Fails only if no attempt returned bytes.
Task<Result<Buffer>> read_until_stable(Device& device, uint64_t offset, size_t size,
                                       std::function<bool(const Buffer&)> is_valid);

/// A view of a device for one start, whose reads overlap. A read fails at once if it covers a range
/// that has failed slowly since the last write.
class StartupDevice final : public ForwardingDevice {
 public:
  using ForwardingDevice::ForwardingDevice;

  /// Gives each failed range another attempt, which precedes any larger read that covers it.
  void start_pass() {
    suspect_ranges_.insert(suspect_ranges_.end(), failed_ranges_.begin(), failed_ranges_.end());
    failed_ranges_.clear();
  }

  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    failed_ranges_.clear();
    return inner_->write(offset, std::move(buffers));
  }
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return write(offset, std::move(buffers));
  }

 private:
  /// Start and end offsets.
  using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;

  Task<Result<void>> read_unless_failed(uint64_t offset, Buffer destination);

  Ranges failed_ranges_;
  /// The failed ranges of earlier passes that have not been read again.
  Ranges suspect_ranges_;
};

}  // namespace evac::store
