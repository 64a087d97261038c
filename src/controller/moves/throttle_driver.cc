#include "controller/moves/throttle_driver.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "controller/moves/copy_throttle.h"

namespace evac {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr uint64_t kTicksPerFleetSample = 5;

/// Sets the fields of `observation` that describe the disks. `copied_counts` holds each disk's
/// total at the previous call.
void sample_fleet(const Fleet& fleet, std::vector<uint64_t>& copied_counts,
                  CopyThrottle::Observation& observation) {
  struct ShardTotal {
    uint64_t block_count = 0;
    size_t disk_count = 0;
  };
  boost::unordered_flat_map<std::string_view, ShardTotal> shards;
  boost::unordered_flat_set<uint32_t> servers;
  observation.target_disk_count = 0;
  for (size_t index = 0; index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    const uint64_t total = disk.report.copied_block_count;
    if (index == copied_counts.size()) copied_counts.push_back(total);
    // The total restarts at 0 with the disk's server.
    const uint64_t previous_total = std::min(total, std::exchange(copied_counts[index], total));
    if (!disk.record.is_online() || disk.record.is_flagged()) continue;
    ShardTotal& shard = shards[disk.record.address];
    shard.block_count += total - previous_total;
    ++shard.disk_count;
    servers.insert(disk.server_number);
    ++observation.target_disk_count;
  }
  observation.target_server_count = servers.size();
  double rate_sum = 0;
  double squared_rate_sum = 0;
  for (const auto& [address, shard] : shards) {
    const double rate = static_cast<double>(shard.block_count * kBlockSize) /
                        static_cast<double>(shard.disk_count) /
                        to_seconds(kTickInterval * kTicksPerFleetSample);
    rate_sum += rate;
    squared_rate_sum += rate * rate;
  }
  observation.achieved_bytes_per_second = rate_sum > 0 ? squared_rate_sum / rate_sum : 0;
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
