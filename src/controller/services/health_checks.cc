#include "controller/services/health_checks.h"

#include <fmt/ranges.h>

#include <set>

#include "controller/fleet/process_monitor.h"
#include "controller/moves/extent_condition.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/services/flash_status.h"
#include "controller/services/loss_service.h"
#include "controller/services/maintenance_service.h"
#include "controller/services/missing_logs.h"
#include "controller/services/placement_status.h"
#include "controller/snapshots/snapshot_checks.h"

namespace evac {
namespace {

using Checks = std::vector<HealthCheck>;

/// The time that a starting server has for its first run of smartctl.
constexpr Duration kFirstTelemetryTimeout = 10s;

void check_copies(const ClusterStatus& status, Checks& checks) {
  if (status.min_copies >= kReplicaCount) return;
  checks.push_back(
      {"missing_copies",
       status.min_copies < kMajority ? CheckSeverity::critical : CheckSeverity::degraded,
       fmt::format("{} extents have fewer than {} copies; min_copies={}", status.extents_degraded,
                   kReplicaCount, status.min_copies),
       "Resolve the checks that name servers or disks, or wait for the repair."});
}

/// Their severity is `info`, because `missing_copies` reports what they cost until the repair.
void check_absent_disks(const Fleet& fleet, const ClusterStatus& status, Checks& checks) {
  // Without etcd or a leader, the map records no absence.
  const auto is_silent = [&](const FleetDisk& disk) {
    return fleet.is_warmed_up() && fleet.get_silence(disk) >= ProcessMonitor::kOutageTimeout;
  };
  std::set<std::string> offline_servers;
  std::vector<std::string> failed_disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::removed || disk.record.is_log_device) continue;
    if (disk.record.is_lost() || disk.report.has_failed) {
      failed_disks.push_back(fmt::format("{} on {}", disk.record.id, disk.record.server));
    } else if (!disk.record.is_online() || is_silent(disk)) {
      offline_servers.insert(disk.record.server);
    }
  }
  if (!offline_servers.empty()) {
    checks.push_back(
        {"offline_servers", CheckSeverity::info,
         fmt::format("{} {} offline disks: {}", offline_servers.size(),
                     offline_servers.size() == 1 ? "server has" : "servers have",
                     summarize_names({offline_servers.begin(), offline_servers.end()})),
         status.min_copies == 0
             ? "Start them, or move their disks to running servers: they can hold last copies."
             : "Start them. If their disks are destroyed, name all in one `evac disk fail "
               "ID...`."});
  }
  if (!failed_disks.empty()) {
    checks.push_back({"failed_disks", CheckSeverity::info,
                      fmt::format("{} {} failed: {}", failed_disks.size(),
                                  failed_disks.size() == 1 ? "disk has" : "disks have",
                                  summarize_names(failed_disks)),
                      "Once `evac disk list --safe-to-pull` lists one, run `evac disk remove ID`, "
                      "and then pull it."});
  }
}

void check_stalled_disks(const ControllerState& controller, Checks& checks) {
  const Fleet& fleet = controller.fleet;
  std::vector<std::string> disks;
  bool are_empty = true;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!fleet.is_stalled(disk) || disk.record.is_log_device) continue;
    disks.push_back(fmt::format("{}", disk.record.id));
    are_empty &= controller.get_map().get_disk_extents(disk.record.id).empty();
  }
  if (disks.empty()) return;
  checks.push_back(
      {"stalled_disks", are_empty ? CheckSeverity::info : CheckSeverity::degraded,
       fmt::format("{} disks complete no I/O: {}", disks.size(), summarize_names(disks)),
       "Run `evac disk drain ID`, then `evac disk remove ID`. If the drain stays "
       "blocked, the drive can hold last copies: reset it."});
}

void check_salvaged_disks(const ControllerState& controller, Checks& checks) {
  for (const auto& [id, record] : controller.get_map().get_disks()) {
    if (record.is_lost() || !controller.fleet.get_disk(id).report.is_salvaged) continue;
    checks.push_back(
        {"salvaged_disk", CheckSeverity::degraded,
         fmt::format(
             "{} lost its journal or write log, was rolled back or came from another server, "
             "and has blocks that no other copy confirms",
             id),
         "Start the other disks of its extents, and return their missing write logs. If they are "
         "gone, `evac disk accept-salvage` "
         "serves the blocks, some of which can be outdated."});
  }
}

void check_former_copies(const Fleet& fleet, Checks& checks) {
  std::vector<std::string> disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.is_lost() || disk.report.retained_block_count == 0) continue;
    disks.push_back(fmt::format("{}", disk.record.id));
  }
  if (disks.empty()) return;
  checks.push_back(
      {"former_copies", CheckSeverity::degraded,
       fmt::format("These returned disks store lost blocks, but cannot read them or have another "
                   "version: {}",
                   summarize_names(disks)),
       "Rewrite the blocks that `evac fsck` lists, or free the copies with `evac disk accept-loss "
       "ID`."});
}

void check_former_holders(const ControllerState& controller, Checks& checks) {
  std::vector<std::string> disks;
  for (const DiskId id : list_needed_holders(controller.fleet, controller.get_map())) {
    if (!controller.fleet.get_disk(id).record.is_online()) disks.push_back(fmt::format("{}", id));
  }
  if (disks.empty()) return;
  checks.push_back({"former_holders", CheckSeverity::info,
                    fmt::format("These absent disks can hold the last copy of a lost block: {}",
                                summarize_names(disks)),
                    "Return one to a server, or rewrite the blocks that `evac fsck` lists."});
}

void check_encryption(const MapState& map, Checks& checks) {
  const auto count = std::ranges::count_if(map.get_disks(), [](const auto& element) {
    return element.second.presence != DiskPresence::removed && !element.second.is_encrypted() &&
           !element.second.is_log_device;
  });
  if (count == 0) return;
  checks.push_back({"plaintext_disks", CheckSeverity::info,
                    fmt::format("{} disks are not encrypted", count),
                    "Drain each disk of `evac disk list --plaintext`, remove it, which erases it, "
                    "and add it again."});
}

void check_telemetry(const Fleet& fleet, Checks& checks) {
  std::vector<std::string> disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    const std::optional<HealthSample>& sample = disk.report.health;
    if (sample && !sample->has_telemetry() && !disk.record.external_risk &&
        !disk.record.is_flagged() && fleet.is_available(disk) &&
        get_now() >= disk.registration_time + kFirstTelemetryTimeout) {
      disks.push_back(fmt::format("{} on {}", disk.record.id, disk.record.server));
    }
  }
  if (disks.empty()) return;
  checks.push_back(
      {"missing_telemetry", CheckSeverity::info,
       fmt::format("{} disks report no SMART data, so their failure cannot be predicted: {}",
                   disks.size(), summarize_names(disks)),
       "Search the server's log for `disk health is unknown`. Install smartmontools, or push risk "
       "scores for these disks."});
}

void check_stalled_clients(const ControllerState& controller, Checks& checks) {
  std::vector<std::string> names;
  uint64_t request_count = 0;
  Duration longest_wait{};
  VolumeId previous_id = VolumeId::none;
  controller.latency.get_traffic().visit_waiting_requests(
      [&](VolumeId id, const TrafficTable::WaitingRequests& waiting) {
        const VolumeRecord* volume = controller.get_map().find_volume(id);
        if (waiting.stalled_count == 0 || volume == nullptr) return;
        if (std::exchange(previous_id, id) != id) names.push_back(volume->name);
        request_count += waiting.stalled_count;
        for (const Duration age : waiting.reads) longest_wait = std::max(longest_wait, age);
        for (const Duration age : waiting.writes) longest_wait = std::max(longest_wait, age);
      });
  if (names.empty()) return;
  checks.push_back(
      {"stalled_clients", CheckSeverity::degraded,
       fmt::format("{} requests have waited for up to {} s on the volumes {}", request_count,
                   longest_wait / 1s, summarize_names(names)),
       "Resolve the other checks. If there is none, test the network between the storage servers "
       "and the clients in `evac volume show NAME`."});
}

}  // namespace

Checks run_health_checks(const ControllerState& controller, const ClusterStatus& status) {
  Checks checks;
  check_copies(status, checks);
  check_absent_disks(controller.fleet, status, checks);
  check_placement(controller.fleet, controller.get_map(), status, checks);
  check_stalled_disks(controller, checks);
  check_flash_devices(controller.fleet, checks);
  // The omitted member of a lost short set still counts as a copy.
  if (status.min_copies < kMajority) check_lost_extents(controller.get_map(), checks);
  check_missing_logs(controller.fleet, checks);
  check_salvaged_disks(controller, checks);
  check_former_copies(controller.fleet, checks);
  check_former_holders(controller, checks);
  check_encryption(controller.get_map(), checks);
  add_recovery_checks(controller.get_map(), controller.recovery, checks);
  check_maintenance(controller.get_map(), checks);
  check_telemetry(controller.fleet, checks);
  check_stalled_clients(controller, checks);
  check_snapshots(controller.get_map(), checks);
  return checks;
}

void add_health_checks(ClusterStatus& status, Checks checks) {
  std::ranges::move(checks, std::back_inserter(status.checks));
  std::ranges::sort(status.checks, [](const HealthCheck& left, const HealthCheck& right) {
    return std::tie(right.severity, left.code) < std::tie(left.severity, right.code);
  });
  if (status.checks.empty()) return;
  status.health = ClusterHealth{std::to_underlying(status.checks.front().severity)};
}

}  // namespace evac
