#include "controller/services/recovery_service.h"

#include <fmt/ranges.h>

#include "controller/map/volume_entries.h"
#include "controller/moves/placement.h"

namespace evac {
namespace {

constexpr size_t kDisksInParallel = 256;
constexpr const char* kNoteKind = "recovered";
/// Clients may remember volumes that were created after the backup and left no data, so the ids
/// that follow the known ones are skipped.
constexpr uint32_t kSkippedVolumeIds = 65536;

bool is_recovering(const MapState& state) { return state.get_cluster()->is_recovering; }

Result<void> validate_restore(const MapState& state, const MapBackup& backup) {
  for (uint32_t number = 1; const DiskRecord& disk : backup.disks) {
    if (disk.id != DiskId{number++}) {
      return make_error(ErrorCode::invalid_argument, "the backup has no record before {}", disk.id);
    }
  }
  const bool has_registered_disk = std::ranges::any_of(state.get_disks(), [](const auto& element) {
    return element.second.shard_instance != Uuid();
  });
  if (state.get_extent_count() == 0 && !has_registered_disk) return {};
  return make_error(ErrorCode::conflict,
                    "the map is in use; a backup is restored only into etcd members that were all "
                    "started empty, before any disk has registered");
}

/// Returns the records of a backup, in the state in which a recovery starts.
std::vector<KeyValue> encode_backup(const MapBackup& backup, Revision base) {
  std::vector<KeyValue> records = {encode_record(kSettingsKey, backup.settings),
                                   encode_record(kVolumeCounterKey, backup.last_volume_id)};
  for (DiskRecord disk : backup.disks) {
    disk.shard_instance = {};
    if (disk.is_online()) disk.presence = DiskPresence::offline;
    records.push_back(encode_record(make_disk_key(disk.id), disk));
  }
  for (VolumeRecord volume : backup.volumes) {
    // The latest writer is unknown, so all of them are fenced.
    if (!volume.is_shared) volume.generation = Generation{std::to_underlying(base)};
    records.push_back(encode_record(make_volume_key(volume.id), volume));
  }
  return records;
}

std::vector<std::string> list_notes(const MapState& state) {
  std::vector<std::string> notes;
  for (const auto& [key, event] : state.get_events()) {
    if (event.kind == kNoteKind) notes.push_back(event.message);
  }
  return notes;
}

/// Returns the record of a volume whose data ends in extent `extent_count - 1`, and a note if it
/// differs from the backup.
std::pair<VolumeRecord, std::string> reconcile_volume(const MapState& state, VolumeId id,
                                                      uint64_t extent_count) {
  const uint64_t extent_size = state.get_cluster()->get_extent_size();
  const VolumeRecord* stored = state.find_volume(id);
  // A shared volume orders its writes after any stored version, whichever kind the volume was.
  // The generation fences the writers that still use it as an ordinary volume.
  const VolumeRecord recovered{
      .id = id,
      .name = fmt::format("recovered-{}", id),
      .is_shared = true,
      .state = VolumeState::ready,
      .generation = Generation{std::to_underlying(state.get_cluster()->revision_base)}};
  VolumeRecord volume = stored != nullptr ? *stored : recovered;
  if (extent_count == 0) {
    return {volume,
            fmt::format(
                "volume '{}' has no data: it was never written, or was deleted after the backup",
                volume.name)};
  }
  if (divide_rounding_up(volume.size_bytes, extent_size) >= extent_count) return {volume, ""};
  volume.size_bytes = extent_count * extent_size;
  return {volume,
          fmt::format("volume '{}' was {} after the backup; its size is now {} bytes", volume.name,
                      stored != nullptr ? "grown" : "created", volume.size_bytes)};
}

/// Returns an entry with every holder as a member. All replicas start unverified, so they
/// synchronize to the highest version that any holder has before they count toward a read.
/// Failed disks stand for the missing copies, because two empty members could synchronize with each
/// other while the only holder is offline.
Result<ExtentEntry> make_recovered_entry(Placement& placement, Epoch epoch, const DiskList& holders,
                                         const DiskList& failed_disks) {
  DiskList candidates = holders;
  if (!holders.empty()) {
    candidates.insert(candidates.end(), failed_disks.begin(), failed_disks.end());
  }
  ExtentEntry entry{epoch, EVAC_TRY(placement.place_new_extent(candidates))};
  for (const DiskId disk : holders) {
    if (entry.has_member(disk)) continue;
    ReplicaSet disks = {entry.current[0], entry.current[1], disk};
    std::ranges::sort(disks);
    entry.retained.push_back(disks);
    entry.next = entry.current;
  }
  return entry;
}

/// Makes `transaction` exclude the registration of a disk outside `listed_disks`, whose data the
/// entries would not record.
Result<void> guard_inventory(const MapState& state, const std::set<DiskId>& listed_disks,
                             Transaction& transaction) {
  for (const auto& [id, disk] : state.get_disks()) {
    if (disk.is_lost() || listed_disks.contains(id)) continue;
    return make_error(ErrorCode::retry, "{} has registered during the reconciliation", id);
  }
  add_guarded_change(transaction, state, encode_record(kSequenceKey, get_random().draw_uuid()));
  return {};
}

}  // namespace

RecoveryService::RecoveryService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &RecoveryService::back_up_map);
  server.add_method(*this, &RecoveryService::restore_map);
  server.add_method(*this, &RecoveryService::reconcile_map);
  server.add_method(*this, &RecoveryService::force_reconcile_map);
}

Task<Result<MapBackup>> RecoveryService::back_up_map(const BackupMapRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  const MapState& state = controller_.get_map();
  if (state.get_disks().empty()) {
    co_return make_error(ErrorCode::conflict,
                         "the map records no disk, so it is not worth a backup");
  }
  MapBackup backup{.cluster = *state.get_cluster(),
                   .settings = state.get_settings(),
                   .last_volume_id = state.get_last_volume_id(),
                   .revision = state.get_revision()};
  for (const auto& [id, disk] : state.get_disks()) backup.disks.push_back(disk);
  for (const auto& [id, volume] : state.get_volumes()) {
    if (volume.state == VolumeState::ready) backup.volumes.push_back(volume);
  }
  co_return backup;
}

Task<Result<EmptyResponse>> RecoveryService::restore_map(const RestoreMapRequest& request,
                                                         const RpcServer::Peer& peer) {
  const MapBackup& backup = request.backup;
  // No map takes a million commits a second, so the time in microseconds exceeds every revision of
  // the lost map. If the clock is wrong, the first disk that registers shows a rollback.
  const auto microseconds = static_cast<uint64_t>(get_wall_time().time_since_epoch() / 1us);
  ClusterRecord cluster = backup.cluster;
  cluster.revision_base = std::max(Revision{microseconds}, backup.revision);
  cluster.is_recovering = true;
  std::vector<KeyValue> records = encode_backup(backup, cluster.revision_base);
  records.push_back(encode_record(kClusterKey, cluster));

  for (size_t first = 0; first < records.size(); first += Transaction::kMaximumSize) {
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          // The last transaction restarts the controllers, so its answer goes to a repeated
          // request.
          if (state.get_cluster()->id == cluster.id && is_recovering(state)) return {};
          EVAC_TRY(validate_restore(state, backup));
          transaction.conditions.push_back(state.make_condition(kClusterKey));
          const std::span rest = std::span(records).subspan(first);
          const std::span part = rest.first(std::min(rest.size(), Transaction::kMaximumSize));
          transaction.changes.assign(part.begin(), part.end());
          return {};
        }));
  }
  co_return EmptyResponse{};
}

Task<Result<RecoveryService::Inventory>> RecoveryService::collect_inventory() {
  Inventory inventory;
  std::vector<DiskRecord> disks;
  std::vector<DiskId> missing;
  for (const FleetDisk& disk : controller_.fleet.get_disks()) {
    if (disk.record.presence == DiskPresence::failed) {
      inventory.failed_disks.push_back(disk.record.id);
    }
    if (disk.record.is_lost()) continue;
    inventory.listed_disks.insert(disk.record.id);
    disks.push_back(disk.record);
    if (!controller_.fleet.is_available(disk)) missing.push_back(disk.record.id);
  }
  if (!missing.empty()) {
    co_return make_error(ErrorCode::retry,
                         "waiting for {}: start the servers, or give up the data of a disk with "
                         "`evac disk fail`",
                         fmt::join(missing, ", "));
  }
  EVAC_CO_TRY(co_await run_concurrently(
      disks.size(), kDisksInParallel, [&](size_t index) -> Task<Result<void>> {
        const DiskRecord& disk = disks[index];
        const auto response = EVAC_CO_TRY(co_await controller_.connections.get_client(disk.address)
                                              .call(ListExtentsRequest{disk.id}));
        for (const ExtentId extent : response.extents) inventory.holders[extent].push_back(disk.id);
        co_return {};
      }));
  co_return inventory;
}

/// An extent whose copies are all missing looks unwritten, and would read as zeros. Copies never
/// share a server, so that takes missing disks on kReplicaCount servers. Disks that were added
/// after the backup have no record; their absence shows only as extents with too few holders.
Result<void> RecoveryService::check_inventory_complete(const Inventory& inventory) const {
  constexpr std::string_view kRemedy =
      "Start the missing servers, or repeat with --accept-data-loss, after which an extent without "
      "a copy reads as zeros";
  std::set<std::string> servers;
  for (const DiskId disk : inventory.failed_disks) {
    servers.insert(controller_.fleet.get_disk(disk).record.server);
  }
  if (servers.size() >= kReplicaCount) {
    return make_error(ErrorCode::conflict,
                      "all copies of an extent may be on the failed disks of the servers {}. {}",
                      fmt::join(servers, ", "), kRemedy);
  }
  for (const auto& [extent, holders] : inventory.holders) {
    if (holders.size() > 1 || holders.size() + servers.size() >= kReplicaCount) continue;
    return make_error(ErrorCode::conflict,
                      "only {} has a copy of extent {}, so disks that were added after the backup "
                      "are missing. {}",
                      holders.front(), extent, kRemedy);
  }
  return {};
}

/// Adds and grows the volumes that have data beyond what the backup records. The notes are events,
/// so that a repeated request finds them.
Task<Result<void>> RecoveryService::reconcile_volumes(const Inventory& inventory,
                                                      const RpcServer::Peer& peer) {
  std::map<VolumeId, uint32_t> extent_counts;
  for (const auto& [id, volume] : controller_.get_map().get_volumes()) extent_counts[id] = 0;
  for (const auto& [extent, holders] : inventory.holders) {
    extent_counts[extent.volume] = extent.index + 1;
  }

  for (const auto& [id, extent_count] : extent_counts) {
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          if (!is_recovering(state)) return {};
          const auto [volume, note] = reconcile_volume(state, id, extent_count);
          if (note.empty() || std::ranges::count(list_notes(state), note) > 0) return {};
          transaction.conditions.push_back(state.make_condition(kClusterKey));
          add_guarded_change(transaction, state, encode_record(make_volume_key(id), volume));
          transaction.changes.push_back(encode_event(kNoteKind, DiskId::none, note));
          return {};
        }));
  }
  co_return {};
}

Task<Result<void>> RecoveryService::rebuild_entries(VolumeId volume, const Inventory& inventory,
                                                    const RpcServer::Peer& peer) {
  for (bool has_added = true; has_added;) {
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          Placement placement(controller_.fleet, state);
          // Clients may remember epochs of the lost map, all of which are below the base.
          const Epoch epoch{std::to_underlying(state.get_cluster()->revision_base)};
          const VolumeRecord* record = state.find_volume(volume);
          if (record != nullptr && record->state == VolumeState::ready) {
            EVAC_TRY(add_missing_entries(state, *record, transaction, [&](ExtentId extent) {
              const auto holders = inventory.holders.find(extent);
              return make_recovered_entry(
                  placement, epoch,
                  holders != inventory.holders.end() ? holders->second : DiskList(),
                  inventory.failed_disks);
            }));
          }
          has_added = !transaction.changes.empty();
          return has_added ? guard_inventory(state, inventory.listed_disks, transaction)
                           : Result<void>();
        }));
  }
  co_return {};
}

Task<Result<ReconcileMapRequest::Response>> RecoveryService::reconcile_map(
    const ReconcileMapRequest& /*request*/, const RpcServer::Peer& peer) {
  return run_reconciliation(/*accepts_data_loss=*/false, peer);
}

Task<Result<ReconcileMapRequest::Response>> RecoveryService::force_reconcile_map(
    const ForceReconcileMapRequest& /*request*/, const RpcServer::Peer& peer) {
  return run_reconciliation(/*accepts_data_loss=*/true, peer);
}

Task<Result<ReconcileMapRequest::Response>> RecoveryService::run_reconciliation(
    bool accepts_data_loss, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  if (!is_recovering(controller_.get_map())) {
    co_return ReconcileMapRequest::Response{list_notes(controller_.get_map())};
  }
  const Inventory inventory = EVAC_CO_TRY(co_await collect_inventory());
  if (!accepts_data_loss) EVAC_CO_TRY(check_inventory_complete(inventory));
  EVAC_CO_TRY(co_await reconcile_volumes(inventory, peer));

  std::vector<VolumeId> volumes;
  for (const auto& [id, volume] : controller_.get_map().get_volumes()) volumes.push_back(id);
  for (const VolumeId volume : volumes) {
    EVAC_CO_TRY(co_await rebuild_entries(volume, inventory, peer));
  }
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        ClusterRecord cluster = *state.get_cluster();
        if (!std::exchange(cluster.is_recovering, false)) return {};
        const VolumeId last_id =
            std::max(state.get_last_volume_id(), volumes.empty() ? VolumeId::none : volumes.back());
        add_guarded_change(transaction, state, encode_record(kClusterKey, cluster));
        add_guarded_change(transaction, state,
                           encode_record(kVolumeCounterKey, VolumeId{std::to_underlying(last_id) +
                                                                     kSkippedVolumeIds}));
        return guard_inventory(state, inventory.listed_disks, transaction);
      }));
  co_return ReconcileMapRequest::Response{list_notes(controller_.get_map())};
}

}  // namespace evac
