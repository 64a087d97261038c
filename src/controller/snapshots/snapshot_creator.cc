#include "controller/snapshots/snapshot_creator.h"

#include "config/units.h"
#include "controller/map/volume_update.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/services/fence_wait.h"
#include "controller/services/record_wait.h"
#include "controller/services/volume_usage_service.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// Bounds the time for the repair of one extent.
constexpr uint64_t kMaximumExtentGrowthFactor = 8;
constexpr Duration kMaximumWriterTimeout = 1h;
/// Keeps every calendar time within its 64 bits.
constexpr Duration kMaximumRetention = std::chrono::days(36500);
constexpr Duration kDisconnectionCheckInterval = 1s;

bool has_requested_snapshot(const VolumeRecord& volume, size_t member_index, Uuid id) {
  const Uuid uuid = compute_snapshot_uuid(id, member_index);
  return (volume.snapshots.creation && volume.snapshots.creation->id == id) ||
         find_snapshot(volume, uuid) != nullptr ||
         std::ranges::count(volume.snapshots.deleted_uuids, uuid) > 0;
}

/// Fails if `volume` can have had and forgotten the snapshot of `request`.
Result<void> check_observation(const VolumeRecord& volume, const CreateSnapshotRequest& request) {
  const auto& observation = request.observation;
  if (!observation ||
      (observation->volume == volume.id &&
       volume.snapshots.deletion_count <= observation->deletion_count + kMaximumDeletedUuidCount)) {
    return {};
  }
  return make_error(ErrorCode::conflict,
                    "'{}' has other volumes, or has had over {} snapshots deleted, since the "
                    "command began; repeat it",
                    request.target, kMaximumDeletedUuidCount);
}

/// Refuses a volume whose retained trim records crowd the index of one of its disks. If every
/// volume had fewer of them than blocks, the slots would bound their number.
Task<Result<void>> check_retained_trims(ControllerState& controller, const VolumeRecord& volume) {
  const auto& disks = controller.fleet.get_disks();
  const auto crowded = std::ranges::find_if(disks, [&](const FleetDisk& disk) {
    return disk.report.usage.has_excess_retained_trims && !disk.record.is_lost() &&
           std::ranges::any_of(controller.get_map().get_disk_extents(disk.record.id),
                               [&](ExtentId extent) { return extent.volume == volume.id; });
  });
  if (crowded == disks.end()) co_return {};
  const DiskId disk = crowded->record.id;
  const VolumeTally tally = co_await measure_volume(controller, volume.id);
  if (tally.retained_trim_count <= tally.block_count + tally.retained_block_count) co_return {};
  co_return make_error(
      ErrorCode::no_space,
      "the snapshots of volume '{}' retain {} trimmed blocks, and such records take "
      "a quarter of the index of {}; delete older snapshots first",
      volume.name, tally.retained_trim_count, disk);
}

Task<Result<void>> check_volume_growth(ControllerState& controller, const VolumeRecord& volume,
                                       bool is_reserved) {
  if (!is_reserved) EVAC_CO_TRY(co_await check_retained_trims(controller, volume));
  const uint64_t extent_blocks = controller.get_map().get_cluster()->get_extent_blocks(volume);
  // Each snapshot retains at most one version of a block.
  const uint64_t retained_count = volume.snapshots.records.size() * extent_blocks;
  const VolumeTally worst_case{.largest_extent_block_count = extent_blocks + retained_count,
                               .largest_retained_record_count = retained_count};
  if (check_extent_history(volume.name, extent_blocks, worst_case, is_reserved)) co_return {};
  const VolumeTally tally = co_await measure_volume(controller, volume.id);
  co_return check_extent_history(volume.name, extent_blocks, tally, is_reserved);
}

/// Returns the members of the creation.
Task<Result<std::vector<VolumeId>>> record_creation(ControllerState& controller,
                                                    const CreateSnapshotRequest& request,
                                                    const std::string& policy,
                                                    const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller.cache.wait_for_revision(Revision::none));
  // The transaction reports an unknown target, which this map can be too old to know.
  const auto known = find_target_volumes(controller.get_map(), request.target);
  if (known && !has_requested_snapshot(known->front(), 0, request.id)) {
    EVAC_CO_TRY(co_await check_extent_growth(controller, *known, request.is_reserved));
  }
  std::vector<VolumeId> ids;
  const MapCache::Builder builder = [&](const MapState& state,
                                        Transaction& transaction) -> Result<void> {
    EVAC_TRY(controller.check_reconciled());
    std::vector<VolumeRecord> members = EVAC_TRY(find_target_volumes(state, request.target));
    ids.clear();
    for (const VolumeRecord& volume : members) {
      if (peer) EVAC_TRY(check_volume_access(peer->identity, volume.name));
      ids.push_back(volume.id);
    }
    if (!EVAC_TRY(add_requested_creation(state, members, request, policy))) return {};
    for (const VolumeRecord& volume : members) EVAC_TRY(check_record_space(controller, volume));
    add_creation_step(transaction, state, members);
    return {};
  };
  EVAC_CO_TRY(
      co_await controller.volume_committer.update(peer ? bind_to_peer(peer, builder) : builder));
  co_return ids;
}

}  // namespace

Task<Result<void>> check_extent_growth(ControllerState& controller,
                                       std::vector<VolumeRecord> volumes, bool is_reserved) {
  co_return co_await run_concurrently(volumes.size(), volumes.size(), [&](size_t index) {
    return check_volume_growth(controller, volumes[index], is_reserved);
  });
}

Result<bool> add_requested_creation(const MapState& state, std::span<VolumeRecord> members,
                                    const CreateSnapshotRequest& request,
                                    const std::string& policy) {
  if (has_requested_snapshot(members.front(), 0, request.id)) return false;
  EVAC_TRY(check_observation(members.front(), request));
  SnapshotCreation creation{.id = request.id,
                            .name = request.name,
                            .options = request.options,
                            .group = members.front().name != request.target ? request.target : "",
                            .policy = policy,
                            .is_superseded = request.is_superseded,
                            .is_reserved = request.is_reserved};
  for (const VolumeRecord& volume : members) {
    EVAC_TRY(check_no_missed_writes(state, volume));
    creation.members.push_back(volume.id);
  }
  EVAC_TRY(request_snapshot(members, creation));
  return true;
}

Result<void> check_extent_history(std::string_view volume_name, uint64_t extent_blocks,
                                  const VolumeTally& tally, bool is_reserved) {
  if (!is_reserved &&
      tally.largest_extent_block_count > kMaximumExtentGrowthFactor * extent_blocks) {
    return make_error(ErrorCode::no_space,
                      "with its snapshots, an extent of volume '{}' holds {}, which is over {} "
                      "times its size; delete older snapshots first",
                      volume_name, format_size(tally.largest_extent_block_count * kBlockSize),
                      kMaximumExtentGrowthFactor);
  }
  // Each block can have a head, and retain one more record for the new snapshot.
  const uint64_t maximum_retained_count = kMaximumTableRecords - 2 * extent_blocks;
  if (tally.largest_retained_record_count <= maximum_retained_count) return {};
  return make_error(ErrorCode::no_space,
                    "the snapshots of volume '{}' retain {} versions in one extent, and another "
                    "one allows at most {}; delete older snapshots first",
                    volume_name, tally.largest_retained_record_count, maximum_retained_count);
}

Result<void> validate_snapshot_options(const SnapshotOptions& options) {
  if (options.writer_timeout <= 0s || options.writer_timeout > kMaximumWriterTimeout) {
    return make_error(ErrorCode::invalid_argument,
                      "writer_timeout={} is not above 0 and at most {}",
                      format_exact_duration(options.writer_timeout),
                      format_exact_duration(kMaximumWriterTimeout));
  }
  for (const Duration duration : {options.keep_duration, options.lock_duration}) {
    if (duration >= 0s && duration <= kMaximumRetention) continue;
    return make_error(ErrorCode::invalid_argument, "a duration of {} is not between 0 and {}",
                      format_exact_duration(duration), format_exact_duration(kMaximumRetention));
  }
  return {};
}

Task<Result<CreateSnapshotRequest::Response>> create_snapshot(ControllerState& controller,
                                                              CreateSnapshotRequest request,
                                                              std::string policy,
                                                              RpcServer::Peer peer) {
  if (peer) EVAC_CO_TRY(check_volume_access(peer->identity, request.target));
  // Not even an operator could free the space of a locked snapshot.
  if (peer && is_provisioner(peer->identity) && request.options.lock_duration > 0s) {
    co_return make_error(ErrorCode::permission_denied,
                         "permission denied: --lock needs role=operator");
  }
  if (peer && is_restricted(peer->identity)) request.is_reserved = false;
  EVAC_CO_TRY(validate_snapshot_options(request.options));
  const std::vector<VolumeId> members =
      EVAC_CO_TRY(co_await record_creation(controller, request, policy, peer));
  const auto is_pending = [&](VolumeId id) {
    const VolumeRecord* volume = controller.get_map().find_volume(id);
    return volume != nullptr && volume->snapshots.creation &&
           volume->snapshots.creation->id == request.id;
  };
  while (std::ranges::any_of(members, is_pending)) {
    if (peer && !peer->is_connected) {
      co_return make_error(ErrorCode::unavailable, "the sender disconnected");
    }
    co_await controller.cache.get_change_signal().wait_for(kDisconnectionCheckInterval);
  }
  CreateSnapshotRequest::Response response;
  for (size_t index = 0; index < members.size(); ++index) {
    const VolumeRecord volume =
        EVAC_CO_TRY(find_ready_volume(controller.get_map(), members[index]));
    const SnapshotRecord* snapshot =
        find_snapshot(volume, compute_snapshot_uuid(request.id, index));
    if (snapshot == nullptr) {
      co_return make_error(ErrorCode::io_error,
                           "snapshot '{}/{}' was abandoned: within timeout={:.0f}s, the replicas "
                           "did not decide the writes of a fenced writer, or another command "
                           "changed a volume; see `evac status`",
                           request.target, request.name,
                           to_seconds(get_creation_timeout(request.options)));
    }
    response.volumes.push_back(volume.name);
    const std::string& writer = snapshot->fenced_writer;
    if (!writer.empty() && std::ranges::count(response.fenced_writers, writer) == 0) {
      response.fenced_writers.push_back(writer);
    }
  }
  EVAC_CO_TRY(co_await run_concurrently(members.size(), members.size(), [&](size_t index) {
    return confirm_stored_change(controller, members[index]);
  }));
  // Without TLS, every writer is trusted.
  if (peer && peer->identity) {
    EVAC_CO_TRY(co_await run_concurrently(members.size(), members.size(), [&](size_t index) {
      return confirm_seal(controller, members[index]);
    }));
  }
  co_return response;
}

}  // namespace evac
