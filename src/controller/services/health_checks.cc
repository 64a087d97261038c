#include "controller/services/health_checks.h"

#include <fmt/ranges.h>

#include "controller/recovery/recovery_checks.h"
#include "controller/services/loss_service.h"
#include "controller/services/placement_status.h"

namespace evac {
namespace {

using Checks = std::vector<HealthCheck>;

void check_copies(const ClusterStatus& status, Checks& checks) {
  if (status.min_copies >= kReplicaCount) return;
  checks.push_back(
      {"missing_copies",
       status.min_copies < kMajority ? CheckSeverity::critical : CheckSeverity::degraded,
       fmt::format("{} extents have fewer than {} copies; min_copies={}", status.extents_degraded,
                   kReplicaCount, status.min_copies),
       "Start the servers of the offline disks in `evac disk list`, or wait for the repair."});
}

void check_stalled_disks(const ControllerState& controller, Checks& checks) {
  const Fleet& fleet = controller.fleet;
  std::vector<DiskId> disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (fleet.is_stalled(disk)) disks.push_back(disk.record.id);
  }
  if (disks.empty()) return;
  const bool are_empty = std::ranges::all_of(
      disks, [&](DiskId disk) { return controller.get_map().get_disk_extents(disk).empty(); });
  checks.push_back(
      {"stalled_disks", are_empty ? CheckSeverity::info : CheckSeverity::degraded,
       fmt::format("{} disks complete no I/O: {}", disks.size(), fmt::join(disks, " ")),
       "Run `evac disk drain ID`, then `evac disk remove ID`. If the drain stays "
       "blocked, reset the drive; `evac disk fail ID` gives its data up."});
}

void check_salvaged_disks(const ControllerState& controller, Checks& checks) {
  for (const auto& [id, record] : controller.get_map().get_disks()) {
    if (record.is_lost() || !controller.fleet.get_disk(id).report.is_salvaged) continue;
    checks.push_back(
        {"salvaged_disk", CheckSeverity::degraded,
         fmt::format("{} lost its journal, and has salvaged blocks that no other copy confirms",
                     id),
         "Start the other disks of its extents. If they are gone, `evac disk accept-salvage` "
         "serves the blocks, some of which can be outdated."});
  }
}

void check_format(const MapState& map, Checks& checks) {
  if (map.is_upgraded()) return;
  checks.push_back(
      {"mixed_versions", CheckSeverity::info,
       "The cluster uses format 1, because a process is older than version 0.2 or is not running",
       "Upgrade and start every controller, storage server, gateway and library client."});
}

void check_encryption(const MapState& map, Checks& checks) {
  const auto count = std::ranges::count_if(map.get_disks(), [](const auto& element) {
    return element.second.presence != DiskPresence::removed && !element.second.is_encrypted();
  });
  if (count == 0) return;
  checks.push_back({"plaintext_disks", CheckSeverity::info,
                    fmt::format("{} disks are not encrypted", count),
                    "Drain each disk of `evac disk list --plaintext`, remove it, which erases it, "
                    "and add it again."});
}

}  // namespace

Checks run_health_checks(const ControllerState& controller, const ClusterStatus& status) {
  Checks checks;
  check_copies(status, checks);
  check_placement(controller.fleet, controller.get_map(), status, checks);
  check_stalled_disks(controller, checks);
  if (status.min_copies == 0) check_lost_extents(controller.get_map(), checks);
  check_salvaged_disks(controller, checks);
  check_format(controller.get_map(), checks);
  check_encryption(controller.get_map(), checks);
  add_recovery_checks(controller.get_map(), controller.recovery.get_census(), checks);
  std::ranges::sort(checks, [](const HealthCheck& left, const HealthCheck& right) {
    return std::tie(right.severity, left.code) < std::tie(left.severity, right.code);
  });
  return checks;
}

}  // namespace evac
