#include "controller/snapshots/mirror_service.h"

#include "controller/map/volume_update.h"
#include "controller/snapshots/snapshot_creator.h"
#include "controller/snapshots/snapshot_update.h"
#include "controller/snapshots/transfer_service.h"
#include "map/cluster_time.h"
#include "map/ownership.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {
namespace {

/// Another gateway takes over a pull whose gateway has been silent for this long.
constexpr Duration kPullTakeoverTimeout = 10s;
constexpr size_t kMaximumMirrorTextLength = 1024;

Uuid find_referenced_uuid(const std::vector<SnapshotReference>& references, VolumeId id) {
  const auto found = std::ranges::find(references, id, &SnapshotReference::volume);
  return found != references.end() ? found->uuid : Uuid();
}

Result<void> demote_volume(VolumeRecord& volume, const SetMirrorRoleRequest& request) {
  EVAC_TRY(check_snapshot_support(volume, {.allows_thin = true}));
  if (volume.mirror.role == MirrorRole::secondary) {
    volume.mirror.progress = {};
  } else {
    EVAC_TRY(check_complete(volume));
    EVAC_TRY(check_no_owner(volume, "run `evac volume fence`"));
    volume.mirror = {.target = request.target};
  }
  return {};
}

Result<void> make_secondary(VolumeRecord& volume, const SetMirrorRoleRequest& request) {
  const bool is_new = volume.transfer && volume.transfer->source == kMirrorStartSource;
  if (volume.mirror.role != MirrorRole::demoted && !is_new) {
    return make_error(ErrorCode::conflict, "volume '{}' is not demoted; see `evac mirror demote`",
                      volume.name);
  }
  const Uuid last_snapshot = find_referenced_uuid(request.last_snapshots, volume.id);
  if (last_snapshot != Uuid()) EVAC_TRY(find_ready_snapshot(volume, last_snapshot));
  volume.mirror = {.target = request.target,
                   .source = request.source,
                   .source_uuid = find_referenced_uuid(request.source_uuids, volume.id),
                   .last_snapshot = last_snapshot};
  // Its contents can differ from `last_snapshot` until the first pull.
  volume.transfer = {.command = fmt::format("evac mirror promote {} --force", request.target)};
  abandon_snapshot_creation(volume);
  return {};
}

Result<void> promote_volume(VolumeRecord& volume, const SetMirrorRoleRequest& request) {
  if (volume.transfer ||
      volume.mirror.last_snapshot != find_referenced_uuid(request.last_snapshots, volume.id)) {
    return make_error(ErrorCode::conflict,
                      "a transfer to volume '{}' has started meanwhile; repeat the command",
                      volume.name);
  }
  volume.mirror = {.target = request.target, .last_snapshot = volume.mirror.last_snapshot};
  // The time without snapshots was no failure of its policies.
  for (SnapshotPolicy& policy : volume.snapshots.policies) policy.start_time = get_wall_time();
  return {};
}

Result<void> change_role(VolumeRecord& volume, const SetMirrorRoleRequest& request,
                         Revision revision) {
  if (volume.mirror.role != MirrorRole::primary && volume.mirror.target != request.target &&
      volume.mirror.target == volume.snapshots.group) {
    return make_error(ErrorCode::invalid_argument,
                      "volume '{}' is mirrored as a part of group '{}'", volume.name,
                      volume.mirror.target);
  }
  if (volume.mirror.role == request.role &&
      (request.role != MirrorRole::secondary || volume.mirror.source == request.source)) {
    return {};
  }
  EVAC_TRY(request.role == MirrorRole::demoted     ? demote_volume(volume, request)
           : request.role == MirrorRole::secondary ? make_secondary(volume, request)
                                                   : promote_volume(volume, request));
  volume.mirror.role = request.role;
  end_transfer_sessions(volume, revision);
  return {};
}

Result<void> check_secondary(const VolumeRecord& volume) {
  if (volume.mirror.role == MirrorRole::secondary) return {};
  return make_error(ErrorCode::conflict, "volume '{}' is not a secondary", volume.name);
}

Result<void> add_pulled_snapshot(VolumeRecord& volume, SnapshotRecord snapshot,
                                 const MapState& state) {
  volume.mirror.last_snapshot = snapshot.uuid;
  volume.mirror.progress.remaining_bytes = 0;
  volume.mirror.progress.last_error.clear();
  if (find_snapshot(volume, snapshot.uuid) != nullptr) {
    EVAC_TRY(find_ready_snapshot(volume, snapshot.uuid));
    return {};
  }
  if (!volume.is_settled()) {
    return make_error(ErrorCode::retry, "the replicas have not decided all writes to volume '{}'",
                      volume.name);
  }
  EVAC_TRY(check_snapshot_admission(volume, snapshot.name));
  if (snapshot.size_bytes > volume.size_bytes || !snapshot.holds.empty()) {
    return make_error(ErrorCode::invalid_argument, "invalid snapshot: size={} hold_count={}",
                      snapshot.size_bytes, snapshot.holds.size());
  }
  for (std::optional<RetentionTime>* time : {&snapshot.expiry_time, &snapshot.lock_end_time}) {
    if (!*time) continue;
    EVAC_TRY(validate_snapshot_options({.keep_duration = (*time)->cluster_time}));
    (*time)->cluster_time += get_retention_time(state).cluster_time;
  }
  add_idle_snapshot(volume, std::move(snapshot), state.get_revision());
  return {};
}

}  // namespace

MirrorService::MirrorService(ControllerState& controller, const SessionTable& sessions,
                             RpcServer& server)
    : controller_(controller), sessions_(sessions) {
  server.add_method(*this, &MirrorService::set_role);
  server.add_method(*this, &MirrorService::begin_pull);
  server.add_method(*this, &MirrorService::finish_pull);
  server.add_method(*this, &MirrorService::report_mirror);
}

Task<Result<EmptyResponse>> MirrorService::set_role(const SetMirrorRoleRequest& request,
                                                    const RpcServer::Peer& peer) {
  if (request.role > MirrorRole::secondary || request.source.size() > kMaximumMirrorTextLength) {
    co_return make_error(ErrorCode::invalid_argument, "invalid mirror: role={} source_length={}",
                         std::to_underlying(request.role), request.source.size());
  }
  co_return co_await commit_settings(
      controller_, peer,
      [&](const MapState& state, Transaction&) -> Result<std::vector<VolumeRecord>> {
        std::vector<VolumeRecord> volumes = EVAC_TRY(find_target_volumes(state, request.target));
        for (VolumeRecord& volume : volumes)
          EVAC_TRY(change_role(volume, request, state.get_revision()));
        return volumes;
      });
}

Task<Result<VolumeRecord>> MirrorService::begin_pull(const BeginPullRequest& request,
                                                     const RpcServer::Peer& peer) {
  return commit_transfer_start(
      controller_, request.transfer, peer, [this](const VolumeRecord& volume) -> Result<void> {
        EVAC_TRY(check_secondary(volume));
        if (!volume.has_owner() || sessions_.get_owner_absence(volume.id) > kPullTakeoverTimeout) {
          return {};
        }
        return make_error(ErrorCode::conflict, "{} is pulling volume '{}'", volume.owner,
                          volume.name);
      });
}

Task<Result<EmptyResponse>> MirrorService::finish_pull(const FinishPullRequest& request,
                                                       const RpcServer::Peer& peer) {
  co_return co_await commit_settings(
      controller_, peer,
      [&](const MapState& state, Transaction&) -> Result<std::vector<VolumeRecord>> {
        std::vector<VolumeRecord> volumes;
        for (const auto& [transfer, snapshot] : request.members) {
          if (volumes.size() == kMaximumGroupVolumeCount ||
              std::ranges::count(volumes, transfer.volume, &VolumeRecord::id) > 0) {
            return make_error(ErrorCode::invalid_argument,
                              "member_count={} must be of distinct volumes, and at most {}",
                              request.members.size(), kMaximumGroupVolumeCount);
          }
          VolumeRecord& volume =
              volumes.emplace_back(EVAC_TRY(find_ready_volume(state, transfer.volume)));
          EVAC_TRY(check_secondary(volume));
          if (EVAC_TRY(end_transfer(volume, transfer.token))) {
            EVAC_TRY(add_pulled_snapshot(volume, snapshot, state));
          }
        }
        return volumes;
      });
}

Task<Result<EmptyResponse>> MirrorService::report_mirror(const ReportMirrorRequest& request) {
  EVAC_CO_TRY(co_await update_volume(controller_.volume_committer, request.volume,
                                     [&](VolumeRecord& volume, Transaction&) -> Result<void> {
                                       EVAC_TRY(check_secondary(volume));
                                       MirrorProgress& progress = volume.mirror.progress =
                                           request.progress;
                                       progress.last_error =
                                           progress.last_error.substr(0, kMaximumMirrorTextLength);
                                       // A delayed report can follow the end of its pull.
                                       if (!volume.transfer) progress.remaining_bytes = 0;
                                       return {};
                                     }));
  co_return EmptyResponse{};
}

}  // namespace evac
