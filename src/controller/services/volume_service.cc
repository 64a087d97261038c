#include "controller/services/volume_service.h"

#include "controller/map/volume_entries.h"
#include "controller/map/volume_update.h"
#include "controller/moves/placement.h"
#include "map/names.h"

namespace evac {
namespace {

constexpr uint64_t kSectorSize = 512;
/// Bounds the memory of controllers and etcd members.
constexpr uint64_t kMaximumVolumeExtents = 1U << 20U;
constexpr uint64_t kMaximumClusterExtents = 1U << 24U;
constexpr Duration kGarbageInterval = 5s;
/// A creation that has added no extent in this many intervals is abandoned.
constexpr int kAbandonedIntervals = 6;

Result<void> validate_size(const MapState& state, const VolumeRecord& volume, uint64_t size_bytes) {
  const uint64_t unit = volume.is_shared ? kBlockSize : kSectorSize;
  if (size_bytes == 0 || size_bytes % unit != 0) {
    return make_error(ErrorCode::invalid_argument, "size={} is not a positive multiple of {} bytes",
                      size_bytes, unit);
  }
  const uint64_t extent_size = state.get_cluster()->get_extent_size();
  const uint64_t extent_count = divide_rounding_up(size_bytes, extent_size);
  if (extent_count > kMaximumVolumeExtents) {
    return make_error(ErrorCode::invalid_argument,
                      "size={} exceeds the limit of {} extents of extent_size={} per volume",
                      size_bytes, kMaximumVolumeExtents, extent_size);
  }
  if (state.get_extent_count() - state.get_extent_count(volume.id) + extent_count >
      kMaximumClusterExtents) {
    return make_error(ErrorCode::no_space, "size={} exceeds the limit of {} extents per cluster",
                      size_bytes, kMaximumClusterExtents);
  }
  return {};
}

Result<VolumeRecord> find_live_volume(const MapState& state, VolumeId id) {
  const VolumeRecord* volume = state.find_volume(id);
  if (volume != nullptr && volume->holds_name()) return *volume;
  return make_error(ErrorCode::not_found, "volume={} was deleted", id);
}

}  // namespace

VolumeService::VolumeService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &VolumeService::create_volume);
  server.add_method(*this, &VolumeService::grow_volume);
}

Task<Result<VolumeRecord>> VolumeService::create_volume(const CreateVolumeRequest& request,
                                                        const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_name("volume", request.name, kMaximumVolumeNameLength));
  if (!controller_.fleet.has_all_heartbeats()) {
    co_return make_error(ErrorCode::retry, "the controller has not heard from all servers yet");
  }
  VolumeId id = VolumeId::none;
  Semaphore::Permit permit = co_await id_allocation_.acquire();
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        if (std::ranges::count(state.get_deleted_creations(), request.creation_id) > 0) {
          return make_error(ErrorCode::not_found,
                            "volume '{}' was created and has been deleted since", request.name);
        }
        if (const VolumeRecord* existing = state.find_volume(request.name)) {
          id = existing->id;
          // An interrupted creation is continued by any request for the same volume.
          const bool is_resumable = existing->state == VolumeState::creating &&
                                    existing->size_bytes == request.size_bytes &&
                                    existing->is_shared == request.is_shared;
          if (existing->creation_id == request.creation_id) return {};
          if (!is_resumable) {
            return make_error(ErrorCode::already_exists, "volume '{}' already exists",
                              request.name);
          }
          VolumeRecord volume = *existing;
          volume.creation_id = request.creation_id;
          add_volume_change(transaction, state, volume);
          return {};
        }
        id = VolumeId{std::to_underlying(state.get_last_volume_id()) + 1};
        const VolumeRecord volume{.id = id,
                                  .name = request.name,
                                  .size_bytes = request.size_bytes,
                                  .is_shared = request.is_shared,
                                  .creation_id = request.creation_id};
        EVAC_TRY(validate_size(state, volume, request.size_bytes));
        EVAC_TRY(Placement(controller_.fleet, state).place_new_extent());
        add_guarded_change(transaction, state, encode_record(kVolumeCounterKey, id));
        add_volume_change(transaction, state, volume);
        return {};
      }));
  permit.reset();
  VolumeRecord volume = EVAC_CO_TRY(co_await extend_volume(id, request.size_bytes, peer));
  if (volume.creation_id == request.creation_id) co_return volume;
  co_return make_error(ErrorCode::already_exists, "volume '{}' already exists", request.name);
}

Task<Result<VolumeRecord>> VolumeService::grow_volume(const GrowVolumeRequest& request,
                                                      const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  const VolumeRecord volume = EVAC_CO_TRY(find_live_volume(controller_.get_map(), request.volume));
  EVAC_CO_TRY(validate_size(controller_.get_map(), volume, request.size_bytes));
  if (request.size_bytes < volume.size_bytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "volume '{}' cannot shrink from size={} to size={}", volume.name,
                         volume.size_bytes, request.size_bytes);
  }
  co_return co_await extend_volume(request.volume, request.size_bytes, peer);
}

/// Creates the missing entries, and only then publishes the size.
Task<Result<VolumeRecord>> VolumeService::extend_volume(VolumeId id, uint64_t size_bytes,
                                                        const RpcServer::Peer& peer) {
  while (true) {
    const VolumeRecord stored = EVAC_CO_TRY(find_live_volume(controller_.get_map(), id));
    if (stored.state == VolumeState::ready && stored.size_bytes >= size_bytes) co_return stored;
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          VolumeRecord volume = EVAC_TRY(find_live_volume(state, id));
          volume.size_bytes = std::max(volume.size_bytes, size_bytes);
          Placement placement(controller_.fleet, state);
          EVAC_TRY(
              add_missing_entries(state, volume, transaction, [&](ExtentId) -> Result<ExtentEntry> {
                return ExtentEntry{Epoch::first, EVAC_TRY(placement.place_new_extent())};
              }));
          if (!transaction.changes.empty()) return {};
          volume.state = VolumeState::ready;
          add_volume_change(transaction, state, volume);
          return {};
        }));
  }
}

Task<void> VolumeService::collect_garbage() {
  /// The extent count of each volume in creation, and the intervals for which it has had it.
  std::map<VolumeId, std::pair<uint32_t, int>> creations;
  while (true) {
    co_await sleep_for(kGarbageInterval);
    Transaction abandonment;
    const MapState& state = controller_.get_map();
    const auto previous_creations = std::exchange(creations, {});
    for (const auto& [id, volume] : state.get_volumes()) {
      if (volume.state != VolumeState::creating) continue;
      const auto previous = previous_creations.find(id);
      const uint32_t extent_count = state.get_extent_count(id);
      const bool is_stuck =
          previous != previous_creations.end() && previous->second.first == extent_count;
      creations[id] = {extent_count, is_stuck ? previous->second.second + 1 : 0};
      if (creations[id].second >= kAbandonedIntervals && abandonment.changes.empty()) {
        VolumeRecord abandoned = volume;
        abandoned.state = VolumeState::deleting;
        add_volume_change(abandonment, state, abandoned);
      }
    }
    // A failure here is retried in the next interval.
    if (!abandonment.changes.empty()) std::ignore = co_await controller_.cache.commit(abandonment);
  }
}

}  // namespace evac
