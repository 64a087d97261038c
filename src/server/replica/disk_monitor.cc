#include "server/replica/disk_monitor.h"

#include "disk/engine/device_probe.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kMaximumUnstalledTime = kDeviceDeadline - kTickInterval;

}  // namespace

DiskMonitor::Request::Request(DiskMonitor& monitor, size_t block_count)
    : monitor_(monitor), block_count_(block_count) {
  monitor_.requests_.push_back(*this);
  monitor_.request_count_ += block_count_;
}

Task<void> DiskMonitor::run(Signal& report_changed) {
  TaskScope probes;
  TaskScope transfer_check;
  uint64_t checked_error_count = 0;
  for (Duration reported_time{};;) {
    // A single slow request and the end of a stall need a second opinion now.
    const bool is_settled =
        !is_stalled() && latest_latency_ <= kMinimumSlowServiceTime + service_time_;
    // Reads can fail at a few bad sectors alone, so a busy disk is then probed too.
    bool needs_probe = read_failure_time_ > 0s && probes.is_empty();
    if (!needs_probe && device_.get_oldest_request() == 0) {
      needs_probe = !is_settled || !co_await device_.get_request_signal().wait_for(kProbeInterval);
    }
    if (needs_probe) probes.spawn(probe_device());
    co_await sleep_for(kTickInterval);

    const bool was_stalled = is_stalled();
    record_tick();
    record_faults();
    const uint64_t error_count = get_faults().checksum_errors;
    if (std::exchange(checked_error_count, error_count) != error_count &&
        transfer_check.is_empty()) {
      transfer_check.spawn(check_transfers());
    }
    if (is_stalled() && !was_stalled) {
      ++stall_count_;
      for (Request& request : requests_) request.changed.notify_all();
    }
    reported_time = std::min(reported_time, service_time_);
    if (is_stalled() != was_stalled ||
        service_time_ > std::max(kMinimumSlowServiceTime, reported_time * 4 / 3)) {
      reported_time = service_time_;
      report_changed.notify_all();
    }
  }
}

Duration DiskMonitor::get_service_time() const {
  return corrupts_transfers_ ? std::max(service_time_, kMaximumUnstalledTime) : service_time_;
}

ObservedFaults DiskMonitor::get_faults() const {
  ObservedFaults faults = store_.get_statistics().faults;
  faults.read_errors += probe_error_count_;
  return faults;
}

void DiskMonitor::record_faults() {
  const ObservedFaults faults = get_faults();
  const FaultInterval last = fault_intervals_.empty() ? FaultInterval() : fault_intervals_.back();
  if (faults == last.faults) return;
  if (fault_intervals_.empty() ||
      std::chrono::abs(get_wall_time() - last.start_time) >= kFaultInterval) {
    if (fault_intervals_.size() == kFaultIntervalCount)
      fault_intervals_.erase(fault_intervals_.begin());
    fault_intervals_.push_back({get_wall_time()});
  }
  fault_intervals_.back().faults = faults;
}

void DiskMonitor::record_tick() {
  const uint64_t previous_request = std::exchange(oldest_request_, device_.get_oldest_request());
  const bool is_waiting = oldest_request_ != 0 && oldest_request_ == previous_request;
  oldest_age_ = is_waiting ? oldest_age_ + kTickInterval : Duration(0);
  latest_latency_ = device_.take_lowest_latency().value_or(latest_latency_);
  const MonitoredDevice::ReadCounts reads = device_.take_read_counts();
  const bool is_failing =
      reads.success_count == 0 && (reads.failure_count > 0 || read_failure_time_ > 0s);
  read_failure_time_ = is_failing ? read_failure_time_ + kTickInterval : Duration(0);
  if (std::max(oldest_age_, read_failure_time_) >= kDeviceDeadline) {
    service_time_ = latest_latency_ = kDeviceDeadline;
  }
  std::ranges::rotate(window_, window_.begin() + 1);
  window_.back() = std::max(oldest_age_, latest_latency_);
  if (is_stalled() && latest_latency_ >= kDeviceDeadline) return;
  service_time_ = std::min(std::ranges::min(window_), kMaximumUnstalledTime);
}

/// A drive would answer a repeated offset from its cache.
Task<void> DiskMonitor::probe_device() {
  bool is_readable = false;
  if (device_.returns_wrong_data()) {
    // Only the superblock has known contents.
    const store::Layout layout(store_.get_superblock());
    is_readable = co_await store::probe_device(std::bind_front(&Device::read, &device_), layout,
                                               store::ReadFault::unstable, 1);
    if (is_readable) device_.set_returns_wrong_data(false);
  } else {
    const uint64_t page_count = device_.get_properties().size_bytes / kPageSize;
    const uint64_t offset = get_random().draw_below(page_count) * kPageSize;
    is_readable = (co_await device_.read(offset, Buffer::allocate(kPageSize))).has_value();
  }
  if (!is_readable && read_failure_time_ >= kDeviceDeadline) ++probe_error_count_;
}

Task<void> DiskMonitor::check_transfers() {
  const store::Layout layout(store_.get_superblock());
  for (Duration failure_time{};; failure_time += kProbeInterval) {
    co_await sleep_for(kProbeInterval);
    if (co_await store::probe_device(std::bind_front(&Device::read, &device_), layout,
                                     store::ReadFault::unstable, store::kProbeReadCount)) {
      break;
    }
    corrupts_transfers_ = failure_time >= kDeviceDeadline;
  }
  corrupts_transfers_ = false;
}

Result<void> DiskMonitor::check_admission() const {
  if (is_stalled()) return std::unexpected(make_stall_error());
  if (request_count_ <= kMaximumRequests) return {};
  return make_error(ErrorCode::overloaded, "the disk has request_count={}, above the limit of {}",
                    request_count_, kMaximumRequests);
}

Error DiskMonitor::make_stall_error() {
  return {ErrorCode::timeout, fmt::format("the disk is stalled: a device request has waited, or "
                                          "all reads have failed, for deadline={}s",
                                          to_seconds(kDeviceDeadline))};
}

}  // namespace evac
