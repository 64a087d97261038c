#include "controller/snapshots/transfer_service.h"

#include "controller/map/volume_update.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/snapshots/snapshot_creator.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/cluster_time.h"
#include "map/names.h"
#include "map/ownership.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {
namespace {

Result<void> check_transfer_target(const VolumeRecord& volume,
                                   const BeginTransferRequest& request) {
  EVAC_TRY(check_reference(volume, request.reference));
  if (request.expects_partial && !volume.transfer) {
    return make_error(ErrorCode::conflict, "another command has completed volume '{}' meanwhile",
                      volume.name);
  }
  // Only a shared volume that was created as partial has had no other writer.
  if (volume.is_shared && !volume.transfer) {
    return make_error(ErrorCode::invalid_argument, "shared volume '{}' cannot be rewritten",
                      volume.name);
  }
  if (!volume.transfer) EVAC_TRY(check_no_owner(volume, "run `evac volume fence`"));
  if (volume.sessions.last_claim == request.last_claim) return {};
  return make_error(ErrorCode::conflict,
                    "volume '{}' has had another writer since the command began; repeat it",
                    volume.name);
}

/// Mirrors and backups follow the newest snapshot, so that one must have the reverted contents.
Result<void> add_reverted_snapshot(VolumeRecord& volume, const SnapshotRecord& requested,
                                   const MapState& state) {
  if (!check_snapshot_admission(volume, requested.name, true) ||
      !check_no_missed_writes(state, volume)) {
    return {};
  }
  EVAC_TRY(check_idle(volume));
  const RetentionTime now = get_retention_time(state);
  add_idle_snapshot(volume,
                    {.uuid = requested.uuid,
                     .name = requested.name,
                     .size_bytes = volume.size_bytes,
                     .creation_time = now.wall_time,
                     .group = requested.group.substr(0, kMaximumVolumeNameLength),
                     .expiry_time = now + kRepeatedContentsRetention},
                    state.get_revision());
  return {};
}

Task<Result<EmptyResponse>> commit_transfer_end(ControllerState& controller,
                                                FinishTransferRequest request,
                                                RpcServer::Peer peer) {
  if (const VolumeRecord* known = controller.get_map().find_volume(request.volume);
      request.snapshot && known != nullptr) {
    const std::vector volumes{*known};
    if (!co_await check_extent_growth(controller, volumes, true)) request.snapshot.reset();
  }
  co_return co_await commit_settings(
      controller, peer,
      [&](const MapState& state, Transaction&) -> Result<std::vector<VolumeRecord>> {
        VolumeRecord volume = EVAC_TRY(find_ready_volume(state, request.volume));
        const Uuid source = volume.transfer ? volume.transfer->source : Uuid();
        if (EVAC_TRY(end_transfer(volume, request.token)) &&
            volume.mirror.role == MirrorRole::primary && find_snapshot(volume, source) != nullptr) {
          supersede_later_snapshots(volume, source);
          if (request.snapshot) EVAC_TRY(add_reverted_snapshot(volume, *request.snapshot, state));
        }
        return std::vector{std::move(volume)};
      });
}

}  // namespace

void add_transfer_methods(ControllerState& controller, RpcServer& server) {
  server.add_handler<BeginTransferRequest>(
      [&controller](const BeginTransferRequest& request, const RpcServer::Peer& peer) {
        return commit_transfer_start(controller, request, peer, check_revertible);
      });
  server.add_handler<FinishTransferRequest>(
      [&controller](const FinishTransferRequest& request, const RpcServer::Peer& peer) {
        return commit_transfer_end(controller, request, peer);
      });
}

Task<Result<VolumeRecord>> commit_transfer_start(
    ControllerState& controller, BeginTransferRequest request, RpcServer::Peer peer,
    std::function<Result<void>(const VolumeRecord&)> check_volume) {
  if (request.transfer.token == TokenId::none) {
    co_return make_error(ErrorCode::invalid_argument, "the transfer has no token");
  }
  EVAC_CO_TRY(check_command_length(request.transfer));
  VolumeRecord volume;
  // Without the wait for the disks, a rebuild of the map could serve a half-written volume.
  EVAC_CO_TRY(co_await commit_settings(
      controller, peer,
      [&](const MapState& state, Transaction&) -> Result<std::vector<VolumeRecord>> {
        volume = EVAC_TRY(find_ready_volume(state, request.volume));
        if (!volume.transfer || volume.transfer->token != request.transfer.token) {
          EVAC_TRY(check_volume(volume));
          EVAC_TRY(check_transfer_target(volume, request));
          end_transfer_sessions(volume, state.get_revision());
          volume.transfer = request.transfer;
          if (volume.mirror.role == MirrorRole::demoted) {
            volume.mirror.last_snapshot =
                EVAC_TRY(find_ready_snapshot(volume, request.transfer.source)).uuid;
          }
        }
        return std::vector{volume};
      }));
  co_return volume;
}

Result<bool> end_transfer(VolumeRecord& volume, TokenId token) {
  // A shared volume records no writer, and never becomes partial again.
  if (volume.is_shared && !volume.transfer) return false;
  const TokenId writer = volume.is_shared ? volume.transfer->token : volume.sessions.last_writer;
  if (token == TokenId::none || writer != token) {
    return make_error(ErrorCode::fenced,
                      "another command, an accepted loss or a rebuild of the map has fenced the "
                      "transfer to volume '{}'; repeat it",
                      volume.name);
  }
  if (volume.transfer && volume.sessions.writer) {
    return make_error(ErrorCode::retry, "the transfer has not released volume '{}'", volume.name);
  }
  return std::exchange(volume.transfer, std::nullopt).has_value();
}

bool fence_transfer(VolumeRecord& volume, Revision revision) {
  if (!volume.transfer || volume.transfer->token == TokenId::none) return false;
  volume.transfer->token = TokenId::none;
  end_transfer_sessions(volume, revision);
  record_settings_change(volume, revision);
  return true;
}

void end_transfer_sessions(VolumeRecord& volume, Revision revision) {
  volume.owner.clear();
  apply_ownership_event(volume, EvictEvent{}, revision);
}

}  // namespace evac
