#include "controller/map/volume_entries.h"

#include "controller/map/map_cache.h"
#include "controller/map/removal_guard.h"
#include "map/volume_layout.h"

namespace evac {
namespace {

uint64_t count_extents(const MapState& state, const VolumeRecord& volume) {
  return VolumeLayout(*state.get_cluster(), volume).count_extents(volume.size_bytes);
}

}  // namespace

bool has_all_entries(const MapState& state, const VolumeRecord& volume) {
  return state.get_extent_count(volume.id) >= count_extents(state, volume);
}

Result<void> add_missing_entries(const MapState& state, const VolumeRecord& volume,
                                 Transaction& transaction,
                                 const std::function<Result<ExtentEntry>(ExtentId)>& make_entry) {
  const uint64_t extent_count = count_extents(state, volume);
  ExtentId extent{volume.id, state.get_extent_count(volume.id)};
  if (extent.index >= extent_count) return {};
  transaction.conditions.push_back(state.make_condition(make_volume_key(volume.id)));
  add_removal_fence_condition(transaction, state);
  const auto has_next_entry = [&] {
    const size_t size = std::max(transaction.conditions.size(), transaction.changes.size());
    return extent.index < extent_count &&
           size + kReplicaCount * kRemovalGuardSize < kPagesPerTransaction;
  };
  std::set<DiskId> guarded_disks;
  while (has_next_entry()) {
    const std::string key = make_page_key(extent);
    ExtentPage page = state.decode_page(extent);
    for (; page.size() < kEntriesPerPage && has_next_entry(); ++extent.index) {
      page.push_back(EVAC_TRY(make_entry(extent)));
      // No disk is removed during a recovery.
      if (state.get_cluster()->is_recovering) continue;
      for (const DiskRecord* record : list_removable_targets(state, {}, page.back())) {
        if (guarded_disks.insert(record->id).second)
          guard_against_removal(transaction, state, *record);
      }
    }
    add_guarded_change(transaction, state, encode_record(key, page));
  }
  return {};
}

}  // namespace evac
