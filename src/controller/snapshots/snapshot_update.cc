#include "controller/snapshots/snapshot_update.h"

#include "controller/map/volume_update.h"
#include "controller/services/record_wait.h"
#include "map/cluster_time.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {

Result<std::vector<VolumeRecord>> find_target_volumes(const MapState& state,
                                                      const std::string& target) {
  std::vector<VolumeRecord> volumes;
  if (const VolumeRecord* volume = state.find_volume(target)) {
    if (volume->state == VolumeState::ready) volumes.push_back(*volume);
  } else {
    for (const VolumeId id : state.list_group_members(target)) {
      volumes.push_back(*state.find_volume(id));
    }
  }
  if (!volumes.empty()) return volumes;
  return make_error(ErrorCode::not_found, "no volume or group is named '{}'", target);
}

void add_volume_changes(Transaction& transaction, const MapState& state,
                        std::span<const VolumeRecord> volumes) {
  std::vector<Transaction::Condition> conditions;
  for (const VolumeRecord& volume : volumes) {
    if (encode_value(volume) != encode_value(*state.find_volume(volume.id))) {
      add_volume_change(transaction, state, volume);
    } else {
      conditions.push_back(state.make_condition(make_volume_key(volume.id)));
    }
  }
  if (!transaction.changes.empty()) {
    std::ranges::move(conditions, std::back_inserter(transaction.conditions));
  }
}

std::vector<VolumeRecord> find_creation_members(const MapState& state, const VolumeRecord& volume) {
  std::vector<VolumeRecord> members;
  const SnapshotCreation& creation = volume.snapshots.creation.value();
  for (const VolumeId id : creation.members) {
    const VolumeRecord* member = state.find_volume(id);
    if (member != nullptr && member->snapshots.creation &&
        member->snapshots.creation->id == creation.id) {
      members.push_back(*member);
    }
  }
  return members;
}

void add_creation_step(Transaction& transaction, const MapState& state,
                       std::span<VolumeRecord> members) {
  const bool is_possible = std::ranges::all_of(members, [&](const VolumeRecord& volume) {
    return volume.state == VolumeState::ready && !volume.transfer && volume.snapshots.creation &&
           volume.snapshots.creation->members.size() == members.size();
  });
  if (is_possible) {
    advance_snapshot_creation(members, state.get_revision(), get_retention_time(state));
  } else {
    std::ranges::for_each(members, abandon_snapshot_creation);
  }
  add_volume_changes(transaction, state, members);
}

Task<Result<EmptyResponse>> commit_settings(ControllerState& controller, RpcServer::Peer peer,
                                            SettingsEditor edit) {
  std::vector<VolumeRecord> volumes;
  EVAC_CO_TRY(co_await controller.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller.check_reconciled());
        volumes = EVAC_TRY(edit(state, transaction));
        for (VolumeRecord& volume : volumes) {
          if (encode_value(volume) != encode_value(*state.find_volume(volume.id))) {
            record_settings_change(volume, state.get_revision());
          }
        }
        add_volume_changes(transaction, state, volumes);
        return {};
      }));
  EVAC_CO_TRY(co_await run_concurrently(volumes.size(), volumes.size(), [&](size_t index) {
    return confirm_stored_change(controller, volumes[index].id);
  }));
  co_return EmptyResponse{};
}

Task<Result<void>> finish_deletions(ControllerState& controller, VolumeId id) {
  const VolumeRecord* marked = controller.get_map().find_volume(id);
  if (marked == nullptr) co_return {};
  const std::vector<Layer> limits = list_limits(marked->layers, SnapshotState::deleting);
  if (limits.empty()) co_return {};
  // A rebuild of the map would otherwise revive a snapshot whose versions are being reclaimed.
  EVAC_CO_TRY(co_await confirm_stored_change(controller, id));
  EVAC_CO_TRY(co_await controller.volume_committer.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        if (state.find_volume(id) == nullptr) return {};
        VolumeRecord volume = *state.find_volume(id);
        remove_snapshots(volume, limits);
        add_volume_changes(transaction, state, {&volume, 1});
        return {};
      }));
  co_return {};
}

}  // namespace evac
