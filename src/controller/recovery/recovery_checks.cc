#include "controller/recovery/recovery_checks.h"

#include <fmt/ranges.h>

#include "controller/name_list.h"

namespace evac {
namespace {

/// Omits removed disks. Empty unless the unreconciled disks can hold every replica of an extent.
std::vector<DiskId> list_unreconciled_disks(const MapState& state) {
  std::set<std::string_view> servers;
  std::vector<DiskId> ids;
  for (const auto& [id, disk] : state.get_disks()) {
    if (!disk.is_unreconciled || disk.is_log_device) continue;
    servers.insert(disk.server);
    if (disk.presence != DiskPresence::removed) ids.push_back(id);
  }
  if (servers.size() < kReplicaCount) return {};
  return ids;
}

std::string format_disk_ids(const std::vector<DiskId>& ids) {
  constexpr size_t kMaximumListedDisks = 20;
  return fmt::format("{}{}", fmt::join(ids | std::views::take(kMaximumListedDisks), " "),
                     ids.size() > kMaximumListedDisks ? " and others" : "");
}

Result<void> check_no_missed_disks(const MapState& state, const VolumeRecord& volume,
                                   std::string_view action, std::string_view missed_change) {
  if (volume.id > state.get_cluster()->last_recovered_volume) return {};
  const std::vector<DiskId> ids = list_unreconciled_disks(state);
  if (ids.empty()) return {};
  return make_error(ErrorCode::conflict,
                    "volume '{}' cannot {}, because the map was rebuilt without disks that can "
                    "hold {}: {}. Start their servers and run `evac map reconcile`. "
                    "If the disks are destroyed, run `evac disk fail` and `evac disk remove`",
                    volume.name, action, missed_change, format_disk_ids(ids));
}

}  // namespace

std::vector<IncompleteVolume> list_incomplete_volumes(const MapState& state) {
  std::map<VolumeId, uint64_t> extent_counts;
  for (const ExtentId extent : state.get_unconfirmed_extents()) ++extent_counts[extent.volume];
  std::vector<IncompleteVolume> volumes;
  for (const auto& [id, extent_count] : extent_counts) {
    const VolumeRecord* volume = state.find_volume(id);
    if (volume != nullptr) volumes.push_back({volume->name, extent_count});
  }
  return volumes;
}

uint64_t count_orphaned_extents(const MapState& state) {
  uint64_t extent_count = state.get_extent_count();
  for (const auto& [id, volume] : state.get_volumes()) extent_count -= state.get_extent_count(id);
  return extent_count;
}

bool may_hold_unrecorded_copies(const Fleet& fleet, const MapState& state, DiskId disk) {
  const FleetDisk& found = fleet.get_disk(disk);
  const DiskRecord& record = found.record;
  const bool is_incomplete = !state.get_unconfirmed_extents().empty();
  if (!fleet.is_available(found)) {
    return is_incomplete || (record.is_unreconciled && !record.is_lost());
  }
  return (is_incomplete || record.is_unreconciled) && found.report.usage.used_bytes > 0;
}

std::optional<std::string> describe_unreconciled_disks(const MapState& state) {
  std::vector<DiskId> ids = list_unreconciled_disks(state);
  std::erase_if(ids, [&](DiskId id) { return state.find_disk(id)->is_online(); });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "The map can lack whole volumes, because {} disks were missing when it was rebuilt: {}",
      ids.size(), format_disk_ids(ids));
}

Result<void> check_no_missed_growth(const MapState& state, const VolumeRecord& volume) {
  return check_no_missed_disks(state, volume, "grow", "an earlier growth");
}

Result<void> check_no_missed_writes(const MapState& state, const VolumeRecord& volume) {
  const Generation base{std::to_underlying(state.get_cluster()->revision_base)};
  if (volume.sessions.claimed_generation >= base) return {};
  return check_no_missed_disks(state, volume, "get a snapshot", "later writes and snapshots");
}

void add_recovery_checks(const MapState& state, const RecoveryMonitor& monitor,
                         std::vector<HealthCheck>& checks) {
  const RecoveryMonitor::Census& census = monitor.get_census();
  constexpr const char* kRecoveryAction =
      "Start every storage server, then run `evac map reconcile`.";
  const std::string foreign_disks = fmt::format(
      "{} disks belong to cluster_id={}, but the map has cluster_id={}", census.foreign_disk_count,
      census.foreign_cluster.cluster_id, state.get_cluster()->id);
  if (state.get_cluster()->is_recovering) {
    checks.push_back(
        {"map_recovering", CheckSeverity::critical,
         "Nothing is served or freed, because " + describe_recovery_cause(*state.get_cluster()),
         kRecoveryAction});
    return;
  }
  if (census.is_map_foreign) {
    checks.push_back({"map_lost", CheckSeverity::critical, "The map was lost: " + foreign_disks,
                      fmt::format("{} If this cluster is new, erase or unplug those disks instead; "
                                  "the storage servers log their paths.",
                                  kRecoveryAction)});
  } else if (census.foreign_disk_count > 0) {
    checks.push_back({"map_foreign_disks", CheckSeverity::info, foreign_disks,
                      "Return them to their cluster; the storage servers log their paths."});
  }
  if (const std::vector<std::string> servers = monitor.list_awaited_servers(); !servers.empty()) {
    checks.push_back(
        {"map_unconfirmed", CheckSeverity::critical,
         fmt::format("No volume opens or changes, because all controllers have restarted, and {} "
                     "servers have not confirmed that the map is not rolled back: {}",
                     servers.size(), summarize_names(servers)),
         "Start them, or move their disks to running servers. If the disks are destroyed, follow "
         "\"After a power loss\" in the runbook."});
  }
  if (const auto volumes = list_incomplete_volumes(state); !volumes.empty()) {
    checks.push_back(
        {"map_incomplete", CheckSeverity::critical,
         fmt::format("{} extents of {} volumes, such as '{}', return errors, because disks that "
                     "may hold their data were missing when the map was rebuilt",
                     state.get_unconfirmed_extents().size(), volumes.size(), volumes.front().name),
         "Start the missing servers and run `evac map reconcile`. If the disks are destroyed, run "
         "`evac volume accept-loss NAME`."});
  }
  if (const uint64_t extent_count = count_orphaned_extents(state); extent_count > 0) {
    checks.push_back({"map_incomplete", CheckSeverity::critical,
                      fmt::format("{} extents have no volume, because a reconciliation was "
                                  "interrupted",
                                  extent_count),
                      kRecoveryAction});
  }
  if (auto message = describe_unreconciled_disks(state)) {
    checks.push_back({"map_incomplete", CheckSeverity::critical, *std::move(message),
                      "Start their servers and run `evac map reconcile`. If the disks are "
                      "destroyed, run `evac disk fail` and `evac disk remove`."});
  }
  if (census.unknown_extent_count > 0) {
    checks.push_back({"map_unknown_extents", CheckSeverity::degraded,
                      fmt::format("Disks keep at least {} copies of extents, volume records, disk "
                                  "commands, settings or revocations that "
                                  "the map does not know",
                                  census.unknown_extent_count),
                      "Run `evac map reconcile`, which adds them to the map."});
  }
  if (census.undescribed_disk_count > 0) {
    checks.push_back(
        {"map_not_on_disks", CheckSeverity::info,
         fmt::format("{} disks do not store all their records of the map, so it cannot be rebuilt "
                     "from the disks alone",
                     census.undescribed_disk_count),
         "Keep a current `evac map backup`. If the check remains, add disks or delete snapshots, "
         "because the present disks have too many extents or snapshots for their size."});
  }
}

}  // namespace evac
