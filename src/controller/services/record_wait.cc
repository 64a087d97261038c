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
};

void update_progress(StorageProgress& progress, const Fleet& fleet,
                     const std::vector<DiskId>& holders, Revision revision) {
  progress.awaited_sessions.clear();
  for (const DiskId id : holders) {
    const FleetDisk& disk = fleet.get_disk(id);
    if (has_stored(disk, revision)) {
      progress.servers.insert(disk.server_number);
    } else if (fleet.is_readable(disk)) {
      progress.awaited_sessions.push_back(disk.session);
    }
  }
}

/// Each element of `holder_sets` lists the disks that store one of the changed records.
Task<Result<void>> wait_for_holders(const ControllerState& controller,
                                    std::set<std::vector<DiskId>> holder_sets,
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
      update_progress(progress, controller.fleet, holders, revision);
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
  if (std::ranges::none_of(pending_sets, is_unstored)) co_return {};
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
  return wait_for_holders(controller, {holders}, count_required_servers(state, volume, holders));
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
  return wait_for_holders(controller, std::move(holder_sets));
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
  return wait_for_holders(controller, std::move(holder_sets));
}

}  // namespace evac
