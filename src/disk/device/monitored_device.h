#pragma once

#include "disk/device/forwarding_device.h"
#include "runtime/signal.h"

namespace evac {

/// Records the progress of a device's requests. It never ends a request early, because the store
/// must keep a write's slot and buffers until the device has completed it.
class MonitoredDevice final : public ForwardingDevice {
 public:
  struct ReadCounts {
    uint64_t success_count = 0;
    uint64_t failure_count = 0;
  };

  using ForwardingDevice::ForwardingDevice;

  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;

  /// Returns the sequence number of the oldest incomplete request, or 0 if the device is idle.
  uint64_t get_oldest_request() const { return requests_.empty() ? 0 : requests_.front().sequence; }
  /// Returns the lowest latency, less the time for its transfer, of the reads and durable writes
  /// that have completed since the last call.
  std::optional<Duration> take_lowest_latency() { return std::exchange(lowest_latency_, {}); }
  /// Returns the reads that have ended since the last call.
  ReadCounts take_read_counts() { return std::exchange(read_counts_, {}); }
  /// While it is set, every read counts as a failure.
  void set_returns_wrong_data(bool returns_wrong_data) { returns_wrong_data_ = returns_wrong_data; }
  bool returns_wrong_data() const { return returns_wrong_data_; }
  Signal& get_request_signal() { return request_started_; }

 private:
  struct Request : ListHook {
    uint64_t sequence = 0;
  };

  /// `sampled_size` is absent if the latency of `operation` depends on the device's cache.
  Task<Result<void>> track_request(Task<Result<void>> operation,
                                   std::optional<uint64_t> sampled_size);

  IntrusiveList<Request> requests_;
  uint64_t request_count_ = 0;
  std::optional<Duration> lowest_latency_;
  ReadCounts read_counts_;
  bool returns_wrong_data_ = false;
  Signal request_started_;
};

}  // namespace evac
