#include "disk/device/monitored_device.h"

namespace evac {
namespace {

/// Below the sequential rate of every supported drive.
constexpr double kTransferBytesPerSecond = 100e6;

}  // namespace

Task<Result<void>> MonitoredDevice::read(uint64_t offset, Buffer destination) {
  const uint64_t size = destination.size();
  Result<void> result = co_await track_request(inner_->read(offset, std::move(destination)), size);
  ++(result && !returns_wrong_data_ ? read_counts_.success_count : read_counts_.failure_count);
  co_return result;
}

Task<Result<void>> MonitoredDevice::write(uint64_t offset, std::vector<Buffer> buffers) {
  const uint64_t size = get_total_size(buffers);
  return track_request(inner_->write(offset, std::move(buffers)), size);
}

Task<Result<void>> MonitoredDevice::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  return track_request(inner_->write_volatile(offset, std::move(buffers)), std::nullopt);
}

Task<Result<void>> MonitoredDevice::flush() { return track_request(inner_->flush(), std::nullopt); }

Task<Result<void>> MonitoredDevice::track_request(Task<Result<void>> operation,
                                                  std::optional<uint64_t> sampled_size) {
  Request request;
  request.sequence = ++request_count_;
  requests_.push_back(request);
  request_started_.notify_all();
  const TimePoint start_time = get_now();
  Result<void> result = co_await operation;
  if (sampled_size) {
    const Duration transfer_time =
        from_seconds(static_cast<double>(*sampled_size) / kTransferBytesPerSecond);
    const Duration latency = std::max(get_now() - start_time - transfer_time, Duration(0));
    lowest_latency_ = std::min(latency, lowest_latency_.value_or(latency));
  }
  co_return result;
}

}  // namespace evac
