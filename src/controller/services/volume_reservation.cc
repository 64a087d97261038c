#include "controller/services/volume_reservation.h"

#include "config/units.h"
#include "controller/fleet/shard_survey.h"
#include "controller/map/volume_update.h"
#include "controller/moves/placement.h"
#include "controller/services/tenant_quota.h"
#include "protocol/space_messages.h"

namespace evac {
namespace {

/// Rewritten by each reservation, so that two of them cannot count on the same free space.
constexpr std::string_view kReservationFenceKey = "reservation_fence";
constexpr size_t kReservedExtentsPerRound = 8192;
constexpr Duration kPropagationTimeout = 5s;

Task<std::vector<DiskId>> list_volume_disks(const MapState& state, VolumeId id) {
  boost::unordered_flat_set<DiskId> disks;
  LoopSlicer slicer(kReservedExtentsPerRound);
  for (uint32_t index = 0; const FoundEntry entry = state.find_entry({id, index}); ++index) {
    for (const DiskId disk : entry->get_members()) disks.insert(disk);
    if (slicer.add_steps(1)) co_await yield_round();
  }
  co_return std::vector(disks.begin(), disks.end());
}

/// Asks the disks whether the reservation keeps them within the clients' limit.
Task<Result<void>> check_disks(ControllerState& controller, const std::vector<DiskId>& disks,
                               CheckReservationRequest request) {
  std::map<DiskId, uint64_t> shortages;
  const auto add_shortages = [&](const CheckReservationRequest::Response& demands) {
    for (const auto& [disk, added_bytes, usage] : demands) {
      const uint64_t required_bytes = usage.get_committed_bytes() + added_bytes;
      const uint64_t limit_bytes = usage.get_limit(SpaceClass::client);
      if (required_bytes > limit_bytes) shortages[disk] = required_bytes - limit_bytes;
    }
  };
  EVAC_CO_TRY(co_await survey_shards(controller.fleet, controller.replicas.get_shard_caller(),
                                     disks, request, add_shortages));
  if (shortages.empty()) co_return {};
  const auto& [disk, missing_bytes] =
      *std::ranges::max_element(shortages, {}, [](const auto& entry) { return entry.second; });
  co_return make_error(ErrorCode::no_space,
                       "no space to reserve {} for volume '{}': {} of its {} disks lack room, and "
                       "{} lacks the most, {}; free space, or add disks and let rebalancing finish",
                       format_size(request.reserved_bytes), request.volume.name, shortages.size(),
                       disks.size(), disk, format_size(missing_bytes));
}

/// What thin volumes write between the check and the arrival of the change goes into the space
/// above the clients' limit, which holds can use.
Task<Result<void>> commit_reservation(ControllerState& controller, const RpcServer::Peer& peer,
                                      const std::vector<DiskId>& disks, VolumeId id,
                                      const std::optional<VolumeReference>& reference,
                                      uint64_t reserved_bytes, bool allows_thin) {
  const MapState& state = controller.get_map();
  const VolumeRecord checked = EVAC_CO_TRY(find_live_volume(state, id));
  if (checked.reserved_bytes >= reserved_bytes) co_return {};
  const Revision fence_revision = state.make_condition(kReservationFenceKey).revision;
  const Result<void> fit =
      co_await check_disks(controller, disks, {state.get_revision(), checked, reserved_bytes});
  EVAC_CO_TRY(co_await controller.update_map(
      peer, [&](const MapState& latest, Transaction& transaction) -> Result<void> {
        VolumeRecord volume = EVAC_TRY(find_live_volume(latest, id, reference));
        // Another controller has executed the same request, and `fit` can count its holds.
        if (volume.reserved_bytes >= reserved_bytes) return {};
        if (!allows_thin && !volume.snapshots.records.empty()) {
          return make_error(ErrorCode::invalid_argument,
                            "volume '{}' has snapshots, so its overwrites need space that a "
                            "reservation does not cover; add --allow-thin to accept that",
                            volume.name);
        }
        EVAC_TRY(fit);
        if (latest.make_condition(kReservationFenceKey).revision != fence_revision ||
            volume.reserved_bytes != checked.reserved_bytes || volume.size_bytes > reserved_bytes) {
          return make_error(ErrorCode::retry, "reservations or sizes have changed meanwhile");
        }
        EVAC_TRY(enforce_quota(transaction, latest, *peer, volume, reserved_bytes));
        volume.reserved_bytes = reserved_bytes;
        add_volume_change(transaction, latest, volume);
        add_guarded_change(transaction, latest,
                           encode_record(kReservationFenceKey, get_random().draw_uuid()));
        return {};
      }));
  co_return {};
}

}  // namespace

Result<void> check_total_space(const Fleet& fleet, const VolumeRecord& volume,
                               uint64_t added_bytes) {
  uint64_t free_bytes = 0;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.has_capacity() && is_in_class(disk.record.kind, volume.settings.disk_class))
      free_bytes += get_free_bytes(fleet, disk.record.id, SpaceClass::client);
  }
  if (added_bytes <= free_bytes / kReplicaCount) return {};
  return make_error(ErrorCode::no_space,
                    "no space to reserve {} for volume '{}': the {}s have room for {}; free "
                    "space or add disks",
                    format_size(added_bytes), volume.name,
                    describe_target_kind(fleet, volume.settings.disk_class),
                    format_size(free_bytes / kReplicaCount));
}

Task<Result<void>> raise_reservation(ControllerState& controller, RpcServer::Peer peer, VolumeId id,
                                     const std::optional<VolumeReference>& reference,
                                     uint64_t reserved_bytes, bool allows_thin) {
  const std::vector<DiskId> disks = co_await list_volume_disks(controller.get_map(), id);
  EVAC_CO_TRY(co_await commit_reservation(controller, peer, disks, id, reference, reserved_bytes,
                                          allows_thin));
  const Revision revision = controller.get_map().make_condition(make_volume_key(id)).revision;
  const TimePoint deadline = get_now() + kPropagationTimeout;
  for (const DiskId disk : disks) co_await controller.fleet.wait_for_view(disk, revision, deadline);
  co_return {};
}

}  // namespace evac
