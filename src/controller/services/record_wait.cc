#include "controller/services/record_wait.h"

#include <set>

#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr Duration kStorageTimeout = 5s;
constexpr Duration kFirstPollInterval = 1ms;

/// Returns the disks that store the record of `volume`, or, without one, the common records.
std::vector<DiskId> list_record_holders(const MapState& state, VolumeId volume) {
  // The purge of a volume is a common record.
  const bool is_common = state.find_volume(volume) == nullptr;
  std::vector<DiskId> ids;
  for (const auto& [id, disk] : state.get_disks()) {
    if (!disk.is_lost() && is_common) ids.push_back(id);
  }
  if (is_common) return ids;
  std::set<DiskId> members;
  for (uint32_t index = 0; const ExtentEntry* entry = state.find_entry({volume, index}); ++index) {
    for (const DiskId id : entry->get_members()) members.insert(id);
  }
  std::erase_if(members, [&](DiskId id) { return state.find_disk(id)->is_lost(); });
  return {members.begin(), members.end()};
}

bool has_stored(const FleetDisk& disk, Revision revision) {
  const Revision uncommitted = disk.report.uncommitted_revision;
  return disk.session->revision >= revision && !disk.report.has_failed &&
         (uncommitted == Revision::none || uncommitted > revision);
}

}  // namespace

Task<Result<void>> confirm_stored_change(const ControllerState& controller, VolumeId volume) {
  const MapState& state = controller.get_map();
  // The disks of format 1 store no records.
  if (!state.is_upgraded()) co_return {};
  const Revision revision = state.get_revision();
  const std::vector<DiskId> holders = list_record_holders(state, volume);
  if (holders.empty()) co_return {};
  const TimePoint deadline = get_now() + kStorageTimeout;
  std::set<uint32_t> servers;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min<Duration>(2 * interval, kHeartbeatInterval)) {
    std::vector<std::shared_ptr<ShardSession>> awaited_sessions;
    for (const DiskId id : holders) {
      const FleetDisk& disk = controller.fleet.get_disk(id);
      if (has_stored(disk, revision)) {
        servers.insert(disk.server_number);
      } else if (controller.fleet.is_readable(disk)) {
        awaited_sessions.push_back(disk.session);
      }
    }
    if (servers.size() >= kMajority || (!servers.empty() && awaited_sessions.empty())) co_return {};
    if (get_now() >= deadline) break;
    // The answer to the open heartbeat makes the shard send the next one.
    for (const auto& session : awaited_sessions) session->map_changed.notify_all();
    co_await sleep_for(interval);
  }
  if (!servers.empty()) co_return {};
  co_return make_error(ErrorCode::io_error,
                       "the change has been made, but no disk has stored it within timeout={}s, so "
                       "a loss of the map can undo it until the storage servers are back",
                       to_seconds(kStorageTimeout));
}

}  // namespace evac
