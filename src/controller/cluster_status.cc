#include "controller/cluster_status.h"

#include "controller/extent_condition.h"

namespace evac {
namespace {

constexpr Duration kLatencyWindow = 5s;

DiskState get_disk_state(const Fleet& fleet, const FleetDisk& disk, size_t extent_count) {
  if (disk.record.is_lost() || disk.report.has_failed) return DiskState::failed;
  if (!fleet.is_available(disk)) return DiskState::offline;
  if (!disk.record.is_flagged()) return DiskState::active;
  const bool is_empty = extent_count == 0 && disk.report.usage.used_bytes == 0;
  return is_empty ? DiskState::drained : DiskState::draining;
}

/// Returns the extents that can be degraded or at risk.
ExtentSet collect_suspect_extents(const Fleet& fleet, const MapState& state) {
  ExtentSet extents;
  for (const FleetDisk& disk : fleet.get_disks()) {
    const DiskReport& report = disk.report;
    if (disk.record.is_flagged() || !fleet.is_available(disk) ||
        report.degraded_extent_count > report.degraded_extents.size()) {
      const ExtentSet& all = state.get_disk_extents(disk.record.id);
      extents.insert(all.begin(), all.end());
    } else {
      extents.insert(report.degraded_extents.begin(), report.degraded_extents.end());
    }
  }
  return extents;
}

}  // namespace

ClusterStatus compute_status(const ControllerState& controller) {
  const MapState& state = controller.get_map();
  ClusterStatus status{.min_copies = kReplicaCount,
                       .extent_count = state.get_extent_count(),
                       .moves_active = state.get_moving_extents().size(),
                       .settings = state.get_settings(),
                       .revision = state.get_revision()};
  for (const ExtentId extent : collect_suspect_extents(controller.fleet, state)) {
    const ExtentEntry* entry = state.find_entry(extent);
    if (entry == nullptr) continue;
    const uint32_t copy_count = count_copies(controller.fleet, extent, *entry);
    status.min_copies = std::min(status.min_copies, copy_count);
    status.extents_degraded += copy_count < kReplicaCount ? 1 : 0;
    status.extents_at_risk += is_at_risk(controller.fleet, *entry) ? 1 : 0;
  }
  for (const auto& [key, totals] : state.get_totals()) {
    status.cutovers_total += totals.cutover_count;
    status.blocks_moved_total += totals.block_count;
  }
  if (const std::optional<LeaderRecord>& leader = state.get_leader()) {
    if (controller.cache.is_fresh()) status.leader = leader->name;
    status.extents_blocked = leader->blocked.extent_count;
    status.blocked_bytes = leader->blocked.byte_count;
    status.blocked_reason = leader->blocked.reason;
  }
  const ReportLatencyRequest latencies =
      controller.latency.merge_reports(get_now() - kLatencyWindow);
  status.read_p99 = latencies.reads.get_quantile(0.99);
  status.write_p99 = latencies.writes.get_quantile(0.99);
  if (status.min_copies < kReplicaCount || status.extents_blocked > 0) {
    status.health = status.min_copies < 2 ? ClusterHealth::critical : ClusterHealth::degraded;
  }
  return status;
}

std::vector<DiskSummary> summarize_disks(const ControllerState& controller) {
  std::vector<DiskSummary> summaries;
  for (const FleetDisk& disk : controller.fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::removed) continue;
    const size_t extent_count = controller.get_map().get_disk_extents(disk.record.id).size();
    const DiskState state = get_disk_state(controller.fleet, disk, extent_count);
    summaries.push_back(
        {.record = disk.record,
         .state = state,
         .risk = disk.risk,
         .used_bytes = state == DiskState::failed ? 0 : disk.report.usage.used_bytes,
         .extent_count = extent_count,
         .copied_block_count = disk.report.copied_block_count,
         .client_request_count = disk.report.client_request_count,
         .faults = disk.report.statistics.faults,
         .service_time = disk.report.statistics.service_time});
  }
  return summaries;
}

}  // namespace evac
