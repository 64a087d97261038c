#include "controller/services/cluster_status.h"

#include "controller/recovery/recovery_checks.h"

#include <bitset>

#include "controller/fleet/capacity_forecast.h"
#include "controller/moves/extent_condition.h"
#include "controller/moves/placement.h"
#include "controller/name_list.h"
#include "controller/services/awaited_disks.h"
#include "controller/services/class_status.h"
#include "controller/services/flash_status.h"
#include "controller/services/health_checks.h"
#include "controller/services/log_dependents.h"
#include "controller/services/missing_logs.h"
#include "controller/services/placement_status.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr size_t kExtentsPerRound = 8192;
/// Reading an entry takes as long as visiting this many extent numbers.
constexpr size_t kNumbersPerEntry = 16;

DiskState get_disk_state(const Fleet& fleet, const FleetDisk& disk, size_t extent_count) {
  // Commands act on the map, so a failure that only a heartbeat has reported is shown as offline.
  if (disk.record.is_lost()) return DiskState::failed;
  if (!fleet.is_available(disk)) return DiskState::offline;
  if (!disk.record.is_flagged()) return DiskState::active;
  const bool is_empty = disk.record.is_log_device
                            ? disk.report.log.is_ring_released
                            : extent_count == 0 && disk.report.usage.used_bytes == 0;
  return is_empty ? DiskState::drained : DiskState::draining;
}

/// Extents, as one bit mask for each page.
class ExtentBitmap {
 public:
  /// Returns 1 if `extent` was not in the set, and otherwise 0.
  uint32_t insert_extent(ExtentId extent) {
    std::bitset<kEntriesPerPage>& page = pages_[get_page_start(extent)];
    const bool was_present = page.test(extent.index % kEntriesPerPage);
    page.set(extent.index % kEntriesPerPage);
    return was_present ? 0 : 1;
  }

 private:
  boost::unordered_flat_map<ExtentId, std::bitset<kEntriesPerPage>> pages_;
};

/// `heard_min_copies` is `min_copies` without the late disks.
void check_late_servers(const std::set<std::string>& servers, uint32_t heard_min_copies,
                        ClusterStatus& status) {
  if (servers.empty()) return;
  const bool can_be_critical = heard_min_copies < std::min<uint32_t>(status.min_copies, kMajority);
  status.checks.push_back(
      {"late_heartbeats", can_be_critical ? CheckSeverity::degraded : CheckSeverity::info,
       fmt::format("The copies on these servers are counted but unconfirmed, because their "
                   "heartbeats are late: {}. Without them, min_copies={}",
                   summarize_names({servers.begin(), servers.end()}), heard_min_copies),
       "Check their CPU load and their network."});
}

/// Visits the extents of the disks that can make one degraded or at risk. With many such extents,
/// the counts span several revisions.
Task<void> count_degraded_and_at_risk_extents(const ControllerState& controller,
                                              ClusterStatus& status) {
  const Fleet& fleet = controller.fleet;
  const MapState& state = controller.get_map();
  status.extents_degraded = fleet.get_census().count_shared_servers();
  if (status.extents_degraded > 0) {
    status.min_copies = fleet.get_census().count_single_servers() > 0 ? 1 : 2;
  }
  ExtentBitmap visited;
  ExtentNumberSet failing;
  ExtentNumberSet at_risk;
  AwaitedDisks awaited_disks(fleet);
  const bool includes_late_disks = must_answer_unconfirmed(controller);
  std::set<std::string> late_servers;
  uint32_t heard_min_copies = status.min_copies;
  const auto count_degraded = [&](ExtentId extent) {
    if (visited.insert_extent(extent) == 0) return;
    const FoundEntry entry = state.find_entry(extent);
    if (entry == nullptr) return;
    const uint32_t copy_count = count_copies(fleet, extent, *entry, includes_late_disks);
    heard_min_copies = std::min(
        heard_min_copies, includes_late_disks ? count_copies(fleet, extent, *entry) : copy_count);
    status.min_copies = std::min(status.min_copies, copy_count);
    if (copy_count < kMajority) awaited_disks.add_extent(extent, *entry);
    if (copy_count < kReplicaCount && !Placement(fleet, state).has_shared_server(entry->current)) {
      ++status.extents_degraded;
    }
  };
  // Returns its cost in entries read.
  const auto count_at_risk = [&](const DiskExtents& extents) {
    size_t entry_count = extents.size() / kNumbersPerEntry;
    for (const uint32_t number : extents.get_numbers()) {
      // The first visit stands for one failing copy, which saves reading most entries.
      if (failing.insert_number(number)) continue;
      ++entry_count;
      if (is_at_risk(fleet, *state.find_entry(extents.get_extent(number)))) {
        status.extents_at_risk += at_risk.insert_number(number) ? 1 : 0;
      }
    }
    return entry_count;
  };
  LoopSlicer slicer(kExtentsPerRound);
  // NOLINTNEXTLINE(modernize-loop-convert): disks are added while this task is suspended.
  for (size_t index = 0; index < fleet.get_disks().size(); ++index) {
    const FleetDisk& disk = fleet.get_disks()[index];
    const DiskReport& report = disk.report;
    const bool is_wholly_degraded =
        !fleet.is_readable(disk) || report.degraded_extent_count > report.degraded_extents.size();
    const bool is_failing = disk.record.is_flagged() || disk.record.is_lost();
    if (includes_late_disks && fleet.is_late(disk)) late_servers.insert(disk.record.server);
    size_t step_count = 1 + report.degraded_extents.size();
    std::ranges::for_each(report.degraded_extents, count_degraded);
    if (is_wholly_degraded) {
      const DiskExtents extents = state.get_disk_extents(disk.record.id);
      std::ranges::for_each(extents, count_degraded);
      step_count += extents.size();
    }
    if (is_failing) step_count += count_at_risk(state.get_disk_extents(disk.record.id));
    if (slicer.add_steps(step_count)) co_await yield_round();
  }
  awaited_disks.add_check(state, status.checks);
  check_late_servers(late_servers, heard_min_copies, status);
}

/// True if this controller and a live leader each miss a disk that the other hears, as in a partial
/// partition. Together, their views would count more absent copies than there are.
bool is_view_disjoint(const ControllerState& controller) {
  const auto has_disk = [&](bool is_online) {
    return std::ranges::any_of(controller.fleet.get_disks(), [&](const FleetDisk& disk) {
      return !disk.record.is_lost() && disk.record.is_online() == is_online &&
             controller.fleet.is_responsive(disk) != is_online;
    });
  };
  return controller.cache.is_fresh() && has_disk(true) && has_disk(false);
}

}  // namespace

bool must_answer_unconfirmed(const ControllerState& controller) {
  const Fleet& fleet = controller.fleet;
  if (!fleet.has_lasting_unconfirmed_absences()) return false;
  const std::optional<LeaderRecord>& leader = controller.get_map().get_leader();
  // Any other controller can be cut off from a server that the leader hears.
  return (leader && leader->name == controller.name) ||
         std::ranges::none_of(fleet.get_disks(), [&](const FleetDisk& disk) {
           return disk.record.is_online() && fleet.get_silence(disk) >= kIsolatedHeartbeatTimeout;
         });
}

Task<Result<bool>> prepare_fleet_read(ControllerState& controller, bool allows_outdated_map) {
  bool is_current = true;
  if (allows_outdated_map) {
    is_current = EVAC_CO_TRY(co_await controller.prepare_monitoring_read());
  } else {
    EVAC_CO_TRY(co_await controller.prepare_read());
  }
  // No shard sends heartbeats before the upgrade, although a leader of the earlier release can run.
  if (controller.get_map().is_upgrade_pending() && controller.fleet.is_warmed_up()) {
    co_return is_current;
  }
  const bool is_confirmed =
      controller.fleet.count_unconfirmed_absences() <= 1 && !is_view_disjoint(controller);
  if (controller.fleet.has_all_heartbeats() &&
      (is_confirmed || must_answer_unconfirmed(controller)))
    co_return is_current;
  co_return std::unexpected(controller.fleet.describe_missing_heartbeats());
}

Task<ClusterStatus> compute_status(const ControllerState& controller) {
  const MapState& state = controller.get_map();
  ClusterStatus status{.min_copies = kReplicaCount,
                       .extent_count = state.get_extent_count(),
                       .moves_active = state.get_moving_extents().size(),
                       .settings = state.get_settings(),
                       .revision = state.get_revision()};
  co_await count_degraded_and_at_risk_extents(controller, status);
  for (const auto& [key, totals] : state.get_totals()) {
    status.cutovers_total += totals.cutover_count;
    status.blocks_moved_total += totals.block_count;
  }
  if (const std::optional<LeaderRecord>& leader = state.get_leader()) {
    if (controller.cache.is_fresh()) status.leader = leader->name;
    status.extents_blocked = leader->blocked.extent_count;
    status.blocked_bytes = leader->blocked.byte_count;
    status.blocked_reason = leader->blocked.reason;
    status.rack_shortfalls = leader->blocked.rack_shortfalls;
  }
  controller.latency.summarize_latencies(status);
  status.capacity = compute_capacity_status(controller.fleet, state);
  status.classes = summarize_classes(controller.fleet, state);
  status.batches = summarize_batches(controller.fleet, state);
  add_health_checks(status, run_health_checks(controller, status));
  co_return status;
}

std::vector<DiskSummary> summarize_disks(const ControllerState& controller,
                                         const std::vector<DiskId>& removed_disks) {
  std::vector<DiskSummary> summaries;
  summaries.reserve(controller.fleet.get_disks().size());
  const MissingLogs missing_logs = list_missing_logs(controller.fleet);
  const LogDependents dependents(controller.fleet, controller.get_map());
  const std::set<DiskId> holders = list_needed_holders(controller.fleet, controller.get_map());
  for (const FleetDisk& disk : controller.fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::removed &&
        !contains_disk(removed_disks, disk.record.id)) {
      continue;
    }
    const size_t extent_count = controller.get_map().get_disk_extents(disk.record.id).size();
    const DiskState state = get_disk_state(controller.fleet, disk, extent_count);
    const bool has_needed_log =
        missing_logs.contains(disk.record.uuid) ||
        (extent_count == 0 && (state == DiskState::drained || state == DiskState::failed) &&
         disk.record.presence != DiskPresence::removed && dependents.is_host_needed(disk));
    summaries.push_back(
        {.record = disk.record,
         .state = state,
         .risk = disk.risk,
         .used_bytes = state == DiskState::failed ? 0 : disk.report.usage.used_bytes,
         .extent_count = extent_count,
         .copied_block_count = disk.report.copied_block_count,
         .client_request_count = disk.report.client_request_count,
         .faults = disk.report.statistics.faults,
         .service_time = disk.report.statistics.service_time,
         .last_scrub_time = disk.report.last_scrub_time,
         .held_bytes = state == DiskState::failed ? 0 : disk.report.usage.held_bytes,
         .is_needed_holder = holders.contains(disk.record.id) || has_needed_log,
         .log = disk.report.log});
    if (disk.record.is_log_device) {
      summaries.back().flash_condition = get_flash_condition(controller.fleet, disk);
      if (disk.report.health)
        summaries.back().used_endurance_percent = disk.report.health->used_endurance_percent;
    }
    summaries.back().record.is_unreconciled =
        may_hold_unrecorded_copies(controller.fleet, controller.get_map(), disk.record.id);
  }
  return summaries;
}

}  // namespace evac
