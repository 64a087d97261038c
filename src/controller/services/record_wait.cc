#include "controller/services/record_wait.h"

#include "controller/recovery/record_feed.h"
#include "map/entry_lineage.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr Duration kStorageTimeout = 5s;
constexpr Duration kFirstPollInterval = 1ms;

/// Returns the disks that store the record of `volume`, or, without one, the common records. A
/// rebuild does not wait for a flash device, so its copies do not count.
std::vector<DiskId> list_record_holders(const MapState& state, VolumeId volume) {
  // The purge of a volume is a common record.
  if (state.find_volume(volume) == nullptr) {
    std::vector<DiskId> ids;
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.has_capacity()) ids.push_back(id);
    }
    return ids;
  }
  std::vector<DiskId> members = state.collect_members(volume).list_disks();
  std::erase_if(members, [&](DiskId id) { return state.find_disk(id)->is_lost(); });
  return members;
}

bool has_stored(const FleetDisk& disk, Revision revision) {
  const Revision uncommitted = disk.report.uncommitted_revision;
  return disk.session->revision >= revision && !disk.report.has_failed &&
         (uncommitted == Revision::none || uncommitted > revision);
}

struct StorageProgress {
  bool is_complete() const {
    return servers.size() >= required_server_count &&
           (servers.size() >= kMajority || awaited_sessions.empty());
  }

  size_t required_server_count = 1;
  /// Those that have stored the revision.
  std::set<uint32_t> servers;
  std::vector<std::shared_ptr<ShardSession>> awaited_sessions;
  /// One that has received the record, but does not store it.
  DiskId refusing_disk = DiskId::none;
};

void update_progress(StorageProgress& progress, const Fleet& fleet,
                     const std::vector<DiskId>& holders, Revision revision,
                     std::optional<VolumeId> record) {
  progress.awaited_sessions.clear();
  progress.refusing_disk = DiskId::none;
  for (const DiskId id : holders) {
    const FleetDisk& disk = fleet.get_disk(id);
    if (record && disk.report.unstored_records.includes_record(*record)) {
      progress.refusing_disk = id;
    } else if (has_stored(disk, revision)) {
      progress.servers.insert(disk.server_number);
    } else if (fleet.is_readable(disk)) {
      progress.awaited_sessions.push_back(disk.session);
    }
  }
}

/// Each element of `holder_sets` lists the disks that store one of the changed records. `record`
/// is as in UnstoredRecords::includes_record, or absent for extent entries.
Task<Result<void>> wait_for_holders(const ControllerState& controller,
                                    std::set<std::vector<DiskId>> holder_sets,
                                    std::optional<VolumeId> record,
                                    size_t required_server_count = 1) {
  const Revision revision = controller.get_map().get_revision();
  std::map<std::vector<DiskId>, StorageProgress> pending_sets;
  for (const std::vector<DiskId>& holders : holder_sets) {
    if (!holders.empty()) pending_sets[holders].required_server_count = required_server_count;
  }
  const TimePoint deadline = get_now() + kStorageTimeout;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min<Duration>(2 * interval, kHeartbeatInterval)) {
    for (auto& [holders, progress] : pending_sets) {
      update_progress(progress, controller.fleet, holders, revision, record);
    }
    std::erase_if(pending_sets, [](const auto& element) { return element.second.is_complete(); });
    if (pending_sets.empty() || get_now() >= deadline) break;
    // The answer to the open heartbeat makes the shard send the next one.
    for (const auto& [holders, progress] : pending_sets) {
      for (const auto& session : progress.awaited_sessions) session->map_changed.notify_all();
    }
    co_await sleep_for(interval);
  }
  const auto is_unstored = [&](const auto& element) {
    return element.second.servers.size() < required_server_count;
  };
  const auto unstored = std::ranges::find_if(pending_sets, is_unstored);
  if (unstored == pending_sets.end()) co_return {};
  if (const DiskId disk = unstored->second.refusing_disk; disk != DiskId::none) {
    co_return make_error(ErrorCode::io_error,
                         "the change has been made, but a loss of the map can undo it, because {} "
                         "cannot store it; see `map_not_on_disks` or `map_unknown_extents` in "
                         "`evac status`",
                         disk);
  }
  co_return make_error(ErrorCode::io_error,
                       "the change has been made, but {} stored it within timeout={}s, so "
                       "a loss of the map can undo it until the storage servers are back",
                       required_server_count == 1
                           ? "no disk has"
                           : fmt::format("fewer than {} servers have", required_server_count),
                       to_seconds(kStorageTimeout));
}

/// A rebuild without --allow-incomplete reads all servers but two, at least three, and two members
/// of one extent of each volume. Returns how many servers of `holders` must store a record for that
/// rebuild to find it.
size_t count_required_servers(const MapState& state, VolumeId volume,
                              const std::vector<DiskId>& holders) {
  std::set<std::string_view> servers;
  for (const DiskId id : holders) servers.insert(state.find_disk(id)->server);
  if (state.find_volume(volume) == nullptr) {
    return std::min(std::max(servers.size(), kReplicaCount) - kMajority, kReplicaCount);
  }
  return servers.size() > kReplicaCount ? kReplicaCount : std::min(servers.size(), kMajority);
}

}  // namespace

Task<Result<void>> confirm_stored_change(const ControllerState& controller, VolumeId volume) {
  const MapState& state = controller.get_map();
  const std::vector<DiskId> holders = list_record_holders(state, volume);
  const VolumeId record = state.find_volume(volume) != nullptr ? volume : VolumeId::none;
  return wait_for_holders(controller, {holders}, record,
                          count_required_servers(state, volume, holders));
}

Task<Result<void>> confirm_stored_disks(const ControllerState& controller,
                                        const std::vector<DiskId>& disks) {
  const MapState& state = controller.get_map();
  const DiskGrouping grouping = compute_disk_grouping(std::ranges::count_if(
      state.get_disks(), [](const auto& element) { return !element.second.is_lost(); }));
  std::vector<std::vector<DiskId>> groups(grouping.group_count);
  for (const DiskId id : list_record_holders(state, VolumeId::none)) {
    groups[grouping.get_group(id)].push_back(id);
  }
  std::set<std::vector<DiskId>> holder_sets;
  for (const DiskId id : disks) holder_sets.insert(groups[grouping.get_group(id)]);
  return wait_for_holders(controller, std::move(holder_sets), VolumeId::none);
}

Task<Result<void>> confirm_stored_losses(const ControllerState& controller, VolumeId volume,
                                         const std::set<uint32_t>& extent_indices) {
  const MapState& state = controller.get_map();
  std::set<std::vector<DiskId>> holder_sets;
  for (uint32_t index = 0; const FoundEntry entry = state.find_entry({volume, index}); ++index) {
    if (!extent_indices.empty() && !extent_indices.contains(index)) continue;
    if (!precedes_accepted_loss(*entry, ExtentEntry())) continue;
    std::vector<DiskId> members;
    for (const DiskId id : entry->get_members()) {
      if (!state.find_disk(id)->is_lost()) members.push_back(id);
    }
    holder_sets.insert(std::move(members));
  }
  return wait_for_holders(controller, std::move(holder_sets), std::nullopt);
}

Result<void> check_record_space(const ControllerState& controller, const VolumeRecord& volume) {
  const auto is_low = [&](const FleetDisk& disk) {
    return disk.report.unstored_records.is_space_low && controller.fleet.is_readable(disk);
  };
  if (std::ranges::none_of(controller.fleet.get_disks(), is_low)) return {};
  for (const DiskId id : list_record_holders(controller.get_map(), volume.id)) {
    if (!is_low(controller.fleet.get_disk(id))) continue;
    return make_error(ErrorCode::no_space,
                      "{} has too little space for a larger record of volume '{}'; delete "
                      "snapshots of the volumes on that disk, or use larger disks",
                      id, volume.name);
  }
  return {};
}

}  // namespace evac
