#include "controller/services/trash_service.h"

#include <fmt/ranges.h>

#include "controller/map/volume_entries.h"
#include "controller/map/volume_update.h"
#include "controller/services/fence_wait.h"
#include "controller/services/record_wait.h"
#include "controller/services/released_names.h"
#include "controller/services/session_table.h"
#include "map/cluster_time.h"
#include "map/names.h"
#include "map/ownership.h"
#include "map/purge_record.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// A delayed duplicate of a creation must not create a deleted volume again.
constexpr size_t kMaximumDeletedCreations = 1024;
constexpr Duration kCheckInterval = 5s;
/// Each step rewrites the volume's record in the map and on its disks.
constexpr Duration kCountdownStep = 1h;

void add_audited_change(Transaction& transaction, const MapState& state, const VolumeRecord& volume,
                        const std::string& action, std::string_view actor) {
  add_volume_change(transaction, state, volume);
  transaction.changes.push_back(
      encode_event(action, DiskId::none,
                   fmt::format("{} {} volume '{}' (id={})", actor, action, volume.name,
                               std::to_underlying(volume.id))));
}

std::unexpected<Error> make_purged_error(VolumeId id) {
  return make_error(ErrorCode::not_found, "volume={} has been purged", id);
}

Result<void> assign_name(Transaction& transaction, const ControllerState& controller,
                         VolumeRecord& volume, const std::string& name) {
  EVAC_TRY(validate_name("volume", name, kMaximumVolumeNameLength));
  const MapState& state = controller.get_map();
  if (state.find_volume(name) != nullptr) {
    return make_error(ErrorCode::already_exists, "volume '{}' already exists", name);
  }
  EVAC_TRY(check_no_group(state, name));
  EVAC_TRY(check_name_released(controller, name));
  volume.name = name;
  volume.name_revision = state.get_revision();
  // Conflicts with every other transaction that takes a name.
  add_guarded_change(transaction, state,
                     encode_record(kVolumeCounterKey, state.get_last_volume_id()));
  return {};
}

/// Deletes the pages of a volume that is being purged, from the last one, and then its record.
Task<Result<void>> erase_volume(MapCache& cache, VolumeId id) {
  const auto is_purged = [id](const MapState& state) {
    return state.find_volume(id) != nullptr &&
           state.find_volume(id)->state == VolumeState::deleting;
  };
  while (is_purged(cache.get_state())) {
    EVAC_CO_TRY(
        co_await cache.update([&](const MapState& state, Transaction& transaction) -> Result<void> {
          if (!is_purged(state)) return {};
          uint32_t end = state.get_extent_count(id);
          while (end > 0 && transaction.changes.size() < kPagesPerTransaction) {
            const ExtentId start = get_page_start({id, end - 1});
            add_guarded_change(transaction, state, {make_page_key(start)});
            end = start.index;
          }
          add_guarded_change(transaction, state, encode_purge(state, *state.find_volume(id)));
          if (end == 0) add_guarded_change(transaction, state, {make_volume_key(id)});
          return {};
        }));
  }
  co_return {};
}

/// A volume with a locked or held snapshot stays one step before its purge.
bool can_count_down(const MapState& state, const VolumeRecord& volume) {
  return volume.state == VolumeState::deleting || volume.trash_time_left > kCountdownStep ||
         check_purgeable(volume, get_cluster_time(state));
}

Task<Result<Revision>> count_down(MapCache& cache, VolumeRecord volume) {
  Transaction transaction;
  volume.trash_time_left -= kCountdownStep;
  if (volume.trash_time_left > 0s) {
    add_volume_change(transaction, cache.get_state(), volume);
  } else {
    volume.state = VolumeState::deleting;
    add_audited_change(transaction, cache.get_state(), volume, "purged", "the cluster");
  }
  return cache.commit(std::move(transaction));
}

}  // namespace

TrashService::TrashService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &TrashService::delete_volume);
  server.add_method(*this, &TrashService::purge_volume);
  server.add_method(*this, &TrashService::restore_volume);
  server.add_method(*this, &TrashService::rename_volume);
  server.add_method(*this, &TrashService::list_trash);
}

Task<Result<EmptyResponse>> TrashService::delete_volume(const DeleteVolumeRequest& request,
                                                        const RpcServer::Peer& peer) {
  if (is_provisioner(peer->identity) && (request.is_purge || request.is_forced)) {
    co_return make_error(ErrorCode::permission_denied,
                         "permission denied: --purge and --force need role=operator");
  }
  std::vector<SharedPage> pages;
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        const VolumeRecord* stored = state.find_volume(request.volume);
        if (stored != nullptr) EVAC_TRY(check_volume_access(peer->identity, stored->name));
        if (stored != nullptr) EVAC_TRY(check_creation(*stored, request.reference));
        if (stored == nullptr || stored->state == VolumeState::deleting) {
          return request.is_purge ? Result<void>() : make_purged_error(request.volume);
        }
        if (stored->state == VolumeState::trashed) {
          if (request.reference && request.reference->name != stored->name) {
            return check_reference(*stored, request.reference);
          }
          if (!request.is_purge) return {};
          return make_error(ErrorCode::not_found,
                            "another command has moved volume '{}' to the trash; see `evac volume "
                            "purge`",
                            stored->name);
        }
        VolumeRecord volume = *stored;
        EVAC_TRY(check_reference(volume, request.reference));
        if (!request.is_forced) EVAC_TRY(check_no_owner(volume, "add --force"));
        const bool is_prepared =
            request.preparation_id && request.preparation_id == find_pending_deletion(volume);
        if (request.is_preparation && is_prepared) return {};
        if ((request.last_claim && request.last_claim != volume.sessions.last_claim) ||
            (request.preparation_id && !request.is_preparation && !is_prepared)) {
          return make_error(ErrorCode::conflict,
                            "volume '{}' was not deleted: it has had a new writer or a fence since "
                            "the command began",
                            volume.name);
        }
        if (request.is_purge) EVAC_TRY(check_purgeable(volume, get_cluster_time(state)));
        if (request.is_preparation) {
          apply_ownership_event(volume, DeletionEvent{request.preparation_id.value_or(Uuid())},
                                state.get_revision());
          add_volume_change(transaction, state, volume);
          return {};
        }
        volume.name_revision = state.get_revision();
        abandon_snapshot_creation(volume);
        apply_ownership_event(volume, EvictEvent{}, state.get_revision());
        add_name_release(transaction, state, volume);
        volume.state = request.is_purge ? VolumeState::deleting : VolumeState::trashed;
        volume.trash_time_left = kTrashRetention;
        pages = share_volume_pages(state, volume.id);
        add_audited_change(transaction, state, volume, request.is_purge ? "purged" : "deleted",
                           resolve_client_name(*peer));
        std::vector<Uuid> creations = state.get_deleted_creations();
        if (creations.size() == kMaximumDeletedCreations) creations.erase(creations.begin());
        creations.push_back(volume.creation_id);
        add_guarded_change(transaction, state, encode_record(kDeletedVolumesKey, creations));
        return {};
      }));
  if (request.is_preparation) {
    // The deletion itself reports the servers that stay unreachable.
    std::ignore =
        co_await confirm_fence(controller_, request.volume, controller_.get_map().get_revision());
    co_return EmptyResponse{};
  }
  EVAC_CO_TRY(co_await erase_volume(controller_.cache, request.volume));
  EVAC_CO_TRY(co_await confirm_eviction(controller_, request.volume, "deleted", std::move(pages)));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> TrashService::purge_volume(const PurgeVolumeRequest& request,
                                                       const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        const VolumeRecord* stored = state.find_volume(request.volume);
        if (stored == nullptr || stored->state == VolumeState::deleting) return {};
        if (stored->holds_name()) {
          return make_error(ErrorCode::not_found, "volume '{}' is not in the trash", stored->name);
        }
        EVAC_TRY(check_reference(*stored, request.reference));
        EVAC_TRY(check_purgeable(*stored, get_cluster_time(state)));
        VolumeRecord volume = *stored;
        volume.state = VolumeState::deleting;
        add_audited_change(transaction, state, volume, "purged", resolve_client_name(*peer));
        return {};
      }));
  EVAC_CO_TRY(co_await erase_volume(controller_.cache, request.volume));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> TrashService::restore_volume(const RestoreVolumeRequest& request,
                                                         const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        const VolumeRecord* stored = state.find_volume(request.volume);
        if (stored == nullptr || stored->state == VolumeState::deleting) {
          return make_purged_error(request.volume);
        }
        EVAC_TRY(check_creation(*stored, request.reference));
        if (stored->holds_name()) {
          if (stored->name == request.name) return {};
          return make_error(ErrorCode::not_found, "another command has restored volume={} as '{}'",
                            request.volume, stored->name);
        }
        EVAC_TRY(check_reference(*stored, request.reference));
        VolumeRecord volume = *stored;
        EVAC_TRY(assign_name(transaction, controller_, volume, request.name));
        // A volume can have taken the name of a group whose members were all in the trash.
        if (const std::string& group = volume.snapshots.group;
            !group.empty() && (group == volume.name || state.find_volume(group) != nullptr)) {
          leave_group(volume);
          record_settings_change(volume, state.get_revision());
        }
        // The time in the trash was no failure of its policies.
        for (SnapshotPolicy& policy : volume.snapshots.policies)
          policy.start_time = get_wall_time();
        volume.state = VolumeState::ready;
        volume.trash_time_left = {};
        add_audited_change(transaction, state, volume, "restored", resolve_client_name(*peer));
        return {};
      }));
  const std::vector<std::string> servers = co_await wait_for_fence(
      controller_, request.volume, controller_.get_map().get_revision(), {}, kMajority);
  if (!servers.empty()) {
    co_return make_error(ErrorCode::io_error,
                         "volume={} has been restored, but a loss of the map can undo that until "
                         "these unreachable servers are back: {}",
                         request.volume, fmt::join(servers, ", "));
  }
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> TrashService::rename_volume(const RenameVolumeRequest& request,
                                                        const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        VolumeRecord volume = EVAC_TRY(find_ready_volume(state, request.volume));
        EVAC_TRY(check_creation(volume, request.reference));
        if (volume.name == request.new_name) return {};
        EVAC_TRY(
            check_reference(volume, request.reference.value_or(VolumeReference{
                                        request.name, volume.creation_id, volume.name_revision})));
        // A mirror pairs its volumes by name.
        EVAC_TRY(check_not_secondary(volume));
        EVAC_TRY(check_no_owner(volume, "run `evac volume fence`"));
        add_name_release(transaction, state, volume);
        EVAC_TRY(assign_name(transaction, controller_, volume, request.new_name));
        // The open connections were authorized for the former name.
        apply_ownership_event(volume, EvictEvent{}, state.get_revision());
        add_volume_change(transaction, state, volume);
        transaction.changes.push_back(
            encode_event("renamed", DiskId::none,
                         fmt::format("{} renamed volume '{}' to '{}'", resolve_client_name(*peer),
                                     request.name, volume.name)));
        return {};
      }));
  EVAC_CO_TRY(co_await confirm_eviction(controller_, request.volume, "renamed"));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return EmptyResponse{};
}

Task<Result<ListTrashRequest::Response>> TrashService::list_trash(
    const ListTrashRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  ListTrashRequest::Response volumes;
  for (const auto& [id, volume] : controller_.get_map().get_volumes()) {
    if (volume.state == VolumeState::trashed) volumes.push_back(omit_snapshot_details(volume));
  }
  co_return volumes;
}

Task<void> empty_trash(MapCache& cache) {
  // For how long this leader has seen each record, by volume and revision.
  std::map<std::pair<VolumeId, Revision>, Duration> ages;
  while (true) {
    co_await sleep_for(kCheckInterval);
    const MapState& state = cache.get_state();
    const auto previous_ages = std::exchange(ages, {});
    for (const auto& [id, volume] : state.get_volumes()) {
      if (volume.holds_name() || !can_count_down(state, volume)) continue;
      const std::pair key(id, state.make_condition(make_volume_key(id)).revision);
      ages[key] = previous_ages.contains(key) ? previous_ages.at(key) + kCheckInterval : 0s;
    }
    // A failure here is retried in the next interval.
    for (const auto& [key, age] : ages) {
      const auto [id, revision] = key;
      if (age >= kCountdownStep && state.make_condition(make_volume_key(id)).revision == revision) {
        std::ignore = co_await count_down(cache, *state.find_volume(id));
      }
      std::ignore = co_await erase_volume(cache, id);
    }
  }
}

}  // namespace evac
