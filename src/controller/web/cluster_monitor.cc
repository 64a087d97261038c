#include "controller/web/cluster_monitor.h"

namespace evac {
namespace {

/// The samples thus cover all requests.
constexpr Duration kSamplingInterval = kLatencyWindow;
constexpr Duration kMinimumSnapshotLifetime = 1s;
/// The controller's work for a snapshot grows with the number of disks, so its lifetime does too.
constexpr Duration kLifetimePerDisk = 250us;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kLatencyHistory = 15min;
/// Bounds the metrics.
constexpr uint32_t kMaximumVolumeCount = 10'000;

}  // namespace

Task<void> ClusterMonitor::run() {
  while (true) {
    // The next request reports an error.
    std::ignore = co_await get_snapshot();
    co_await sleep_for(kSamplingInterval);
  }
}

Task<ClusterMonitor::Snapshot> ClusterMonitor::get_snapshot() {
  const TimePoint call_time = get_now();
  const Semaphore::Permit permit = co_await fetch_permit_.acquire();
  const bool is_current = snapshot_ && call_time < expiry_time_ && fetch_start_time_ > change_time_;
  if (is_current || fetch_start_time_ > call_time) co_return snapshot_;
  fetch_start_time_ = get_now();
  snapshot_ = co_await fetch_snapshot();
  const Duration lifetime = kLifetimePerDisk * (snapshot_ ? std::ssize((*snapshot_)->disks) : 0);
  expiry_time_ = get_now() + std::clamp(lifetime, kMinimumSnapshotLifetime, kSamplingInterval);
  co_return snapshot_;
}

Task<ClusterMonitor::Snapshot> ClusterMonitor::fetch_snapshot() {
  const auto snapshot = std::make_shared<ClusterSnapshot>();
  const auto fetch_part = [&](auto request, auto& response) -> Task<Result<void>> {
    response = EVAC_CO_TRY(co_await controller_.call(request, kCallTimeout));
    co_return {};
  };
  ListDisksRequest::Response disks;
  ListEventsRequest::Response events;
  // Each of these waits briefly for etcd if that has failed.
  std::vector<Task<Result<void>>> calls;
  calls.push_back(fetch_part(GetStatusRequest{}, snapshot->status));
  calls.push_back(fetch_part(ListDisksRequest{.allows_outdated_map = true,
                                              .includes_recent_removals = true,
                                              .includes_log_devices = true},
                             disks));
  calls.push_back(fetch_part(ListEventsRequest{}, events));
  calls.push_back(fetch_part(ListVolumeStatisticsRequest{kMaximumVolumeCount}, snapshot->volumes));
  for (const Result<void>& result : co_await wait_for_all(std::move(calls))) EVAC_CO_TRY(result);
  for (DiskSummary& disk : disks.disks) {
    if (disk.record.is_log_device) {
      if (!disk.is_removed()) snapshot->flash_devices.push_back(std::move(disk));
      continue;
    }
    auto& list = disk.is_removed() ? snapshot->recently_removed_disks : snapshot->disks;
    list.push_back(std::move(disk));
  }
  snapshot->events = std::move(events.events);
  snapshot->time = get_wall_time();
  latencies_.push_back({snapshot->time, snapshot->status.read_p99, snapshot->status.write_p99});
  while (std::chrono::abs(snapshot->time - latencies_.front().time) > kLatencyHistory) {
    latencies_.pop_front();
  }
  snapshot->latencies = latencies_;
  baseline_.add_status(get_now(), snapshot->status);
  snapshot->baseline = baseline_;
  estimator_.add_listing(get_now(), snapshot->disks);
  snapshot->drains = estimator_.compute_estimates();
  co_return snapshot;
}

}  // namespace evac
