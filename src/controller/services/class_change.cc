#include "controller/services/class_change.h"

#include "config/units.h"
#include "controller/fleet/capacity_forecast.h"
#include "controller/moves/placement.h"
#include "controller/services/volume_usage_service.h"

namespace evac {
namespace {

/// Returns the space that `volume` has yet to take on the disks of `kind`, counting one copy.
uint64_t estimate_arriving_bytes(const ControllerState& controller, const VolumeRecord& volume,
                                 const VolumeTally& tally, DiskKind kind) {
  const MapState& state = controller.get_map();
  uint64_t copy_count = 0;
  uint64_t arriving_count = 0;
  for (uint32_t index = 0; const FoundEntry entry = state.find_entry({volume.id, index}); ++index) {
    for (const DiskId disk : entry->current) {
      ++copy_count;
      if (controller.fleet.get_disk(disk).record.kind != kind) ++arriving_count;
    }
  }
  const uint64_t block_count =
      std::max(tally.block_count, volume.reserved_bytes / kBlockSize) + tally.retained_block_count;
  return block_count * arriving_count / std::max<uint64_t>(copy_count, 1) * kBlockSize;
}

}  // namespace

Task<Result<void>> check_class_space(ControllerState& controller, VolumeId id, DiskKind kind) {
  EVAC_CO_TRY(co_await controller.cache.wait_for_revision(Revision::none));
  EVAC_CO_TRY(check_heartbeats(controller.fleet));
  VolumeTallies tallies = co_await measure_all_volumes(controller);
  const MapState& state = controller.get_map();
  const VolumeRecord* volume = state.find_volume(id);
  // The transaction reports an unknown volume, and a class with too few servers.
  if (volume == nullptr || volume->settings.disk_class == kind ||
      !controller.fleet.get_domains().can_hold_extents(kind)) {
    co_return {};
  }
  const uint64_t required_bytes = estimate_arriving_bytes(controller, *volume, tallies[id], kind);
  uint64_t committed_bytes = compute_kind_capacity(controller.fleet, state, kind).stored_bytes;
  for (const VolumeRecord* other : controller.fleet.get_census().list_misplaced_volumes(state)) {
    if (other->settings.disk_class != kind) continue;
    committed_bytes += estimate_arriving_bytes(controller, *other, tallies[other->id], kind);
  }
  const uint64_t limit_bytes = compute_planned_limit(controller.fleet, kind);
  const uint64_t free_bytes = limit_bytes - std::min(limit_bytes, committed_bytes);
  if (required_bytes <= free_bytes) co_return {};
  co_return make_error(ErrorCode::no_space,
                       "no space to move {} of volume '{}': the {} disks have room for {} beside "
                       "the volumes of their class; free space or add disks",
                       format_size(required_bytes), volume->name, get_kind_name(kind),
                       format_size(free_bytes));
}

}  // namespace evac
