#include "controller/snapshots/snapshot_service.h"

#include "controller/map/volume_update.h"
#include "controller/services/record_wait.h"
#include "controller/snapshots/snapshot_creator.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/cluster_time.h"
#include "map/hold_name.h"
#include "map/snapshots.h"
#include "protocol/access.h"
#include "protocol/session_concealment.h"
#include "protocol/volume_paging.h"

namespace evac {
namespace {

/// An incremental transfer holds its base and its snapshot.
constexpr size_t kRestrictedHoldsPerVolume = 2;

std::string get_required_hold(const RpcPeer& peer) {
  return is_restricted(peer.identity) ? peer.identity->name : "";
}

Result<void> check_hold_count(const VolumeRecord& volume, const std::string& hold) {
  const std::string_view name = remove_hold_label(hold);
  std::map<std::string_view, size_t> counts;
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    for (const std::string& other : snapshot.holds) {
      if (remove_hold_label(other) == name) ++counts[other];
    }
  }
  if (counts.size() > kRestrictedHoldNamesPerVolume) {
    return make_error(ErrorCode::permission_denied,
                      "permission denied: the certificate of name={} already uses {} other holds "
                      "on volume '{}'; release one first",
                      name, kRestrictedHoldNamesPerVolume, volume.name);
  }
  if (counts[hold] <= kRestrictedHoldsPerVolume) return {};
  return make_error(ErrorCode::permission_denied,
                    "permission denied: the certificate of name={} already holds {} snapshots of "
                    "volume '{}' with hold={}; release one first",
                    name, kRestrictedHoldsPerVolume, volume.name, hold);
}

}  // namespace

SnapshotService::SnapshotService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_handler<CreateSnapshotRequest>(
      [&controller](const CreateSnapshotRequest& request, const RpcServer::Peer& peer) {
        return create_snapshot(controller, request, "", peer);
      });
  server.add_method(*this, &SnapshotService::list_snapshots);
  server.add_method(*this, &SnapshotService::delete_snapshots);
  server.add_method(*this, &SnapshotService::lock_snapshots);
  server.add_method(*this, &SnapshotService::hold_snapshots);
}

Task<Result<ListSnapshotsRequest::Response>> SnapshotService::list_snapshots(
    const ListSnapshotsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  if (request.requires_confirmed_map) EVAC_CO_TRY(controller_.cache.check_confirmed());
  const MapState& state = controller_.get_map();
  ListSnapshotsRequest::Response response{
      {}, state.get_cluster()->id, get_retention_time(state), get_required_hold(*peer)};
  response.allows_hold_labels = true;
  const auto is_permitted = [&](const VolumeRecord& volume) {
    return check_volume_access(peer->identity, volume.name).has_value();
  };
  if (request.target.empty()) {
    const auto select_record = [&](const VolumeRecord& volume) {
      const bool is_listed =
          volume.state == VolumeState::ready && is_permitted(volume) &&
          (!request.is_for_secondaries || volume.mirror.role == MirrorRole::secondary);
      return is_listed ? std::optional(volume) : std::nullopt;
    };
    fill_volume_page(request, state.get_volumes(), controller_.record_page_bytes, select_record,
                     response);
  } else {
    auto volumes = find_target_volumes(state, request.target);
    // A restricted sender does not learn whether the name exists.
    if (!volumes || !std::ranges::all_of(*volumes, is_permitted)) {
      EVAC_CO_TRY(check_volume_access(peer->identity, volumes ? "" : request.target));
    }
    response.volumes = EVAC_CO_TRY(std::move(volumes));
  }
  for (VolumeRecord& volume : response.volumes) {
    volume = conceal_sessions(std::move(volume), peer->identity);
  }
  std::ranges::sort(response.volumes, {}, &VolumeRecord::name);
  co_return response;
}

Task<Result<EmptyResponse>> SnapshotService::edit_snapshots(
    const std::vector<SnapshotReference>& snapshots, const RpcServer::Peer& peer,
    SnapshotEditor edit) {
  std::set<VolumeId> ids;
  for (const SnapshotReference& snapshot : snapshots) ids.insert(snapshot.volume);
  if (ids.size() != snapshots.size() || ids.size() > kMaximumGroupVolumeCount) {
    co_return make_error(ErrorCode::invalid_argument,
                         "snapshot_count={} must be of distinct volumes, and at most {}",
                         snapshots.size(), kMaximumGroupVolumeCount);
  }
  EVAC_CO_TRY(co_await controller_.volume_committer.update(
      bind_to_peer(peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        std::vector<VolumeRecord> volumes;
        for (const SnapshotReference& snapshot : snapshots) {
          volumes.push_back(EVAC_TRY(find_ready_volume(state, snapshot.volume)));
          EVAC_TRY(check_volume_access(peer->identity, volumes.back().name));
          EVAC_TRY(edit(volumes.back(), snapshot.uuid));
        }
        add_volume_changes(transaction, state, volumes);
        return {};
      })));
  EVAC_CO_TRY(co_await run_concurrently(snapshots.size(), snapshots.size(), [&](size_t index) {
    return confirm_stored_change(controller_, snapshots[index].volume);
  }));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> SnapshotService::delete_snapshots(const DeleteSnapshotsRequest& request,
                                                              const RpcServer::Peer& peer) {
  EVAC_CO_TRY(
      co_await edit_snapshots(request.snapshots, peer, [&](VolumeRecord& volume, Uuid uuid) {
        return mark_snapshot_deleting(volume, uuid, get_cluster_time(controller_.get_map()));
      }));
  for (const SnapshotReference& snapshot : request.snapshots) {
    EVAC_CO_TRY(co_await finish_deletions(controller_, snapshot.volume));
  }
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> SnapshotService::lock_snapshots(const LockSnapshotsRequest& request,
                                                            const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_snapshot_options({.lock_duration = request.duration}));
  co_return co_await edit_snapshots(request.snapshots, peer, [&](VolumeRecord& volume, Uuid uuid) {
    return lock_snapshot(volume, uuid,
                         get_retention_time(controller_.get_map()) + request.duration);
  });
}

Task<Result<EmptyResponse>> SnapshotService::hold_snapshots(const HoldSnapshotsRequest& request,
                                                            const RpcServer::Peer& peer) {
  const std::string required_hold = get_required_hold(*peer);
  if (!required_hold.empty() && remove_hold_label(request.hold) != required_hold) {
    co_return make_error(ErrorCode::permission_denied,
                         "permission denied: the certificate of name={0} can use only the hold "
                         "'{0}', or 'LABEL@{0}'",
                         required_hold);
  }
  co_return co_await edit_snapshots(
      request.snapshots, peer, [&](VolumeRecord& volume, Uuid uuid) -> Result<void> {
        if (request.is_release) {
          release_snapshot(volume, uuid, request.hold);
          return {};
        }
        EVAC_TRY(hold_snapshot(volume, uuid, request.hold));
        return required_hold.empty() ? Result<void>() : check_hold_count(volume, request.hold);
      });
}

}  // namespace evac
