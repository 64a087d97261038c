#include "controller/fleet/failure_detector.h"

#include "base/outlier.h"
#include "controller/fleet/fleet.h"

namespace evac {
namespace {

/// A shard that has this controller's address connects sooner after either of them has started.
constexpr Duration kFirstContactTimeout = 700ms;

struct ModelTimes {
  std::vector<Duration> service_times;
  Duration slow_threshold{};
};

/// True if the disk has just stalled, or is about to.
bool is_pausing(const FleetDisk& disk) {
  return disk.history.get_peak_service_time() >= kDeviceDeadline / 2;
}

std::map<std::string_view, ModelTimes> compute_slow_thresholds(const Fleet& fleet) {
  std::map<std::string_view, ModelTimes> models;
  std::vector<Duration> fleet_times;
  size_t available_count = 0;
  size_t pausing_count = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    ModelTimes& model = models[disk.record.model];
    if (!fleet.is_available(disk) || disk.record.is_log_device) continue;
    ++available_count;
    pausing_count += is_pausing(disk) ? 1 : 0;
    if (fleet.is_stalled(disk)) continue;
    // The reports of a shared delay end one by one, so the last ones are compared with peaks.
    model.service_times.push_back(disk.history.get_peak_service_time());
    fleet_times.push_back(model.service_times.back());
  }
  const bool is_pause_shared = pausing_count >= kReplicaCount && pausing_count == available_count;
  for (auto& [name, model] : models) {
    const Duration median = find_median_delay(
        model.service_times.size() >= kReplicaCount ? model.service_times : fleet_times);
    model.slow_threshold =
        is_pause_shared
            ? Duration::max()
            : std::min(get_outlier_threshold(median, kMinimumSlowServiceTime), kDeviceDeadline);
  }
  return models;
}

}  // namespace

void FailureDetector::record_tick(const Fleet& fleet, std::deque<FleetDisk>& disks,
                                  Duration grace_period) {
  for (FleetDisk& disk : disks) {
    disk.history.record_service_time(disk.report.statistics.service_time);
  }
  const auto models = compute_slow_thresholds(fleet);
  online_count_ = unheard_count_ = heard_offline_count_ = 0;
  has_unknown_shard_ = false;
  for (FleetDisk& disk : disks) {
    if (disk.record.is_lost()) continue;
    const bool is_online = disk.record.is_online();
    const bool is_heard = fleet.is_responsive(disk);
    online_count_ += is_online ? 1 : 0;
    unheard_count_ += is_online && !is_heard ? 1 : 0;
    heard_offline_count_ += !is_online && is_heard ? 1 : 0;
    has_unknown_shard_ |=
        is_online && !disk.session->peer && fleet.get_silence(disk) >= kFirstContactTimeout;
    disk.slow_threshold = models.at(disk.record.model).slow_threshold;
    disk.history.record_tick(is_online, fleet.is_outlier(disk), grace_period);
    disk.absence_start = get_now() - disk.history.get_absence_balance();
  }
}

}  // namespace evac
