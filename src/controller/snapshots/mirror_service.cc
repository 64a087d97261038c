#include "controller/snapshots/mirror_service.h"

#include "controller/map/volume_update.h"
#include "controller/services/volume_reservation.h"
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

/// Makes a secondary partial, without a session that may write.
void await_pull(VolumeRecord& volume) {
  volume.transfer = {.command =
                         fmt::format("evac mirror promote {} --force", volume.mirror.target)};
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
  const Uuid common_snapshot = find_referenced_uuid(request.last_snapshots, volume.id);
  if (common_snapshot != Uuid()) EVAC_TRY(find_ready_snapshot(volume, common_snapshot));
  const MirrorState former = std::exchange(
      volume.mirror, {.target = request.target,
                      .source = request.source,
                      .source_uuid = find_referenced_uuid(request.source_uuids, volume.id),
                      .last_snapshot = common_snapshot,
                      .start_time = get_wall_time()});
  if (common_snapshot == Uuid()) {
    volume.mirror.source_limit = Layer::base;
    // A promotion needs a snapshot before the first pull ends. Those of other targets show
    // different instants.
    if (former.target == request.target || volume.name == request.target)
      volume.mirror.last_snapshot = former.last_snapshot;
  }
  supersede_later_snapshots(volume, common_snapshot);
  // Its contents can differ from `last_snapshot` until the first pull.
  await_pull(volume);
  abandon_snapshot_creation(volume);
  return {};
}

/// True if the last snapshots of two members fit together. `latest` is not the earlier one.
bool is_same_instant(const SnapshotRecord& snapshot, const SnapshotRecord& latest) {
  if (snapshot.uuid.high == latest.uuid.high) return true;
  if (!latest.group.empty()) return false;
  // The members of a source that is no primary can have snapshots of their own. One pull gives its
  // copies one name, and a final snapshot stays current.
  const auto is_final = [](const SnapshotRecord& record) {
    return record.name.starts_with("demoted-");
  };
  return (snapshot.group.empty() && snapshot.name == latest.name) ||
         (is_final(snapshot) && is_final(latest));
}

/// A member that has returned to its group can have the last snapshot of an earlier instant than
/// the others. It then counts as new.
void forget_earlier_snapshots(std::span<VolumeRecord> members, const std::string& target) {
  // Only a present or demoted secondary has a source. Its snapshot keeps its contents.
  const auto find_pulled_snapshot = [](const VolumeRecord& volume) {
    return volume.mirror.source.empty() ? nullptr
                                        : find_snapshot(volume, volume.mirror.last_snapshot);
  };
  const SnapshotRecord* latest = nullptr;
  for (const VolumeRecord& volume : members) {
    const SnapshotRecord* last = find_pulled_snapshot(volume);
    if (last == nullptr || volume.mirror.target != target) continue;
    if (latest == nullptr || last->creation_time > latest->creation_time) latest = last;
  }
  if (latest == nullptr) return;
  for (VolumeRecord& volume : members) {
    const SnapshotRecord* last = find_pulled_snapshot(volume);
    if (last == nullptr || is_same_instant(*last, *latest)) continue;
    volume.mirror.last_snapshot = {};
    if (!volume.transfer) await_pull(volume);
  }
}

Result<void> promote_volume(VolumeRecord& volume, const SetMirrorRoleRequest& request,
                            RetentionTime now) {
  if (volume.transfer ||
      volume.mirror.last_snapshot != find_referenced_uuid(request.last_snapshots, volume.id)) {
    return make_error(ErrorCode::conflict,
                      "a transfer to volume '{}' has started meanwhile; repeat the command",
                      volume.name);
  }
  const Uuid last_snapshot = volume.mirror.last_snapshot;
  volume.mirror = {.target = request.target, .last_snapshot = last_snapshot};
  if (last_snapshot != Uuid()) supersede_later_snapshots(volume, last_snapshot);
  postpone_expiry(volume, last_snapshot, now + kFailbackBaseRetention);
  // The time without snapshots was no failure of its policies.
  for (SnapshotPolicy& policy : volume.snapshots.policies) policy.start_time = get_wall_time();
  return {};
}

Result<void> change_role(VolumeRecord& volume, const SetMirrorRoleRequest& request,
                         const MapState& state) {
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
  EVAC_TRY(request.role == MirrorRole::demoted ? demote_volume(volume, request)
           : request.role == MirrorRole::secondary
               ? make_secondary(volume, request)
               : promote_volume(volume, request, get_retention_time(state)));
  volume.mirror.role = request.role;
  end_transfer_sessions(volume, state.get_revision());
  return {};
}

/// Returns the changed volumes of the target. `growth` is their result of check_extent_growth.
Result<std::vector<VolumeRecord>> change_roles(const MapState& state,
                                               const SetMirrorRoleRequest& request,
                                               const Result<void>& growth) {
  const std::vector<VolumeRecord> targets = EVAC_TRY(find_target_volumes(state, request.target));
  const bool is_promotion = request.role == MirrorRole::primary;
  const bool may_omit = is_promotion && !std::ranges::all_of(targets, lacks_complete_pull);
  std::vector<VolumeRecord> members;
  std::vector<VolumeRecord> omitted;
  for (const VolumeRecord& volume : targets) {
    // Such a volume has joined the source's group after the snapshot of the others.
    if (may_omit && volume.mirror.role == MirrorRole::demoted && lacks_complete_pull(volume)) {
      leave_group(omitted.emplace_back(volume));
    } else {
      EVAC_TRY(change_role(members.emplace_back(volume), request, state));
    }
  }
  // A forced promotion begins with a demotion that has no snapshot.
  if (!is_promotion && !request.snapshot) forget_earlier_snapshots(members, request.target);
  const bool is_final = request.role == MirrorRole::demoted && needs_final_snapshot(members);
  if (request.snapshot && (is_promotion || is_final)) {
    const Result<bool> is_added = growth ? add_requested_creation(state, members, *request.snapshot)
                                         : std::unexpected(growth.error());
    if (is_final) EVAC_TRY(is_added);
    if (is_added.value_or(false))
      advance_snapshot_creation(members, state.get_revision(), get_retention_time(state));
  }
  std::ranges::move(omitted, std::back_inserter(members));
  return members;
}

Result<void> check_secondary(const VolumeRecord& volume) {
  if (volume.mirror.role == MirrorRole::secondary) return {};
  return make_error(ErrorCode::conflict, "volume '{}' is not a secondary", volume.name);
}

Result<void> add_pulled_snapshot(VolumeRecord& volume, SnapshotRecord snapshot,
                                 const MapState& state) {
  if (find_snapshot(volume, snapshot.uuid) != nullptr) {
    EVAC_TRY(find_ready_snapshot(volume, snapshot.uuid));
    return {};
  }
  EVAC_TRY(check_idle(volume));
  // The gateway applies the ordinary maximum, except to a final snapshot.
  EVAC_TRY(check_snapshot_admission(volume, snapshot.name, true));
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
  return check_record_size(volume);
}

Result<void> record_pull(VolumeRecord& volume, const SnapshotRecord& snapshot,
                         const MapState& state) {
  EVAC_TRY(add_pulled_snapshot(volume, snapshot, state));
  volume.mirror.progress.remaining_bytes = 0;
  volume.mirror.progress.last_error.clear();
  if (snapshot.is_superseded) {
    await_pull(volume);
    return {};
  }
  volume.mirror.last_snapshot = snapshot.uuid;
  volume.mirror.source_limit = snapshot.limit;
  supersede_later_snapshots(volume, snapshot.uuid);
  return {};
}

Result<std::vector<VolumeRecord>> extend_locks(const MapState& state,
                                               const ReportMirrorRequest& request) {
  VolumeRecord volume = EVAC_TRY(find_ready_volume(state, request.volume));
  EVAC_TRY(check_secondary(volume));
  for (auto [snapshot, end_time] : request.locks) {
    EVAC_TRY(validate_snapshot_options({.keep_duration = end_time.cluster_time}));
    end_time.cluster_time += get_retention_time(state).cluster_time;
    // The copy can have been deleted, or have got a longer lock, since the gateway listed it.
    std::ignore = lock_snapshot(volume, snapshot, end_time);
  }
  return std::vector{std::move(volume)};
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
  Result<void> growth;
  if (request.snapshot) {
    EVAC_CO_TRY(validate_snapshot_options(request.snapshot->options));
    // The transaction reports an unknown target, which this map can be too old to know.
    if (const auto known = find_target_volumes(controller_.get_map(), request.target))
      growth = co_await check_extent_growth(controller_, *known, true);
  }
  co_return co_await commit_settings(controller_, peer, [&](const MapState& state, Transaction&) {
    return change_roles(state, request, growth);
  });
}

Task<Result<VolumeRecord>> MirrorService::begin_pull(const BeginPullRequest& request,
                                                     const RpcServer::Peer& peer) {
  return commit_transfer_start(
      controller_, request.transfer, peer,
      [this, required_bytes = request.required_bytes](const VolumeRecord& volume) -> Result<void> {
        EVAC_TRY(check_secondary(volume));
        if (Result<void> space = check_total_space(controller_.fleet, volume, required_bytes);
            !space) {
          return make_error(ErrorCode::no_space, "cannot pull an earlier, locked snapshot: {}",
                            space.error().message);
        }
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
            EVAC_TRY(record_pull(volume, snapshot, state));
          }
        }
        return volumes;
      });
}

Task<Result<EmptyResponse>> MirrorService::report_mirror(const ReportMirrorRequest& request,
                                                         const RpcServer::Peer& peer) {
  if (!request.locks.empty()) {
    co_return co_await commit_settings(controller_, peer, [&](const MapState& state, Transaction&) {
      return extend_locks(state, request);
    });
  }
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
