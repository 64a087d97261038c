#include "controller/throttle_driver.h"

#include "controller/copy_throttle.h"

namespace evac {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr uint64_t kTicksPerFleetSample = 5;

/// Sets the fields of `observation` that describe the disks. `copied_counts` holds each disk's
/// total at the previous call.
void sample_fleet(const Fleet& fleet, std::vector<uint64_t>& copied_counts,
                  CopyThrottle::Observation& observation) {
  uint64_t peak_block_count = 0;
  observation.target_disk_count = 0;
  for (size_t index = 0; index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    const uint64_t total = disk.report.copied_block_count;
    if (index == copied_counts.size()) copied_counts.push_back(total);
    // The total restarts at 0 with the disk's server.
    const uint64_t previous_total = std::min(total, std::exchange(copied_counts[index], total));
    peak_block_count = std::max(peak_block_count, total - previous_total);
    observation.target_disk_count += disk.record.is_online() && !disk.record.is_flagged() ? 1 : 0;
  }
  observation.peak_bytes_per_second = static_cast<double>(peak_block_count * kBlockSize) /
                                      to_seconds(kTickInterval * kTicksPerFleetSample);
}

}  // namespace

Task<void> drive_copy_throttle(ControllerState& controller, const MoveScheduler& scheduler) {
  const ScopeExit withdraw_rate([&] { controller.copy_bytes_per_second.reset(); });
  CopyThrottle throttle;
  CopyThrottle::Observation observation;
  std::vector<uint64_t> copied_counts;
  controller.latency.take_new_reports();
  for (uint64_t tick = 0;; ++tick) {
    co_await sleep_for(kTickInterval);
    if (tick % kTicksPerFleetSample == 0) {
      sample_fleet(controller.fleet, copied_counts, observation);
    }
    observation.time = get_now();
    observation.latencies = controller.latency.take_new_reports();
    observation.has_throttled_moves = scheduler.has_executing_moves(true);
    observation.has_unthrottled_moves = scheduler.has_executing_moves(false);
    observation.latency_ratio = controller.get_map().get_settings().latency_ratio;
    controller.copy_bytes_per_second = throttle.update_rate(observation);
  }
}

}  // namespace evac
