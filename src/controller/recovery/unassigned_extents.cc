#include "controller/recovery/unassigned_extents.h"

#include "map/entry_lineage.h"
#include "map/purge_record.h"
#include "map/volume_id.h"

namespace evac {
namespace {

bool is_other_volume(const VolumeRecord& volume, const UnassignedExtent& extent) {
  return extent.creation_id != Uuid() && volume.creation_id != Uuid() &&
         extent.creation_id != volume.creation_id;
}

/// True if the map has given the creation number of the absent volume `id` to another one.
bool is_number_in_use(const MapState& state, VolumeId id) {
  const uint32_t number = get_creation_number(id);
  const auto next = state.get_volumes().lower_bound(make_volume_id(number, 0));
  return next != state.get_volumes().end() && get_creation_number(next->first) == number;
}

bool has_moved(const ExtentEntry& entry, const UnassignedExtent& extent,
               bool is_disk_unreconciled) {
  if (extent.epoch != Epoch::none) {
    return compare_lineage(entry, extent.entry.value_or(ExtentEntry{extent.epoch}), extent.disk) ==
           Lineage::included;
  }
  // The map includes the disk's position, unless a rebuild has missed the disk. Only release 0.1
  // rebuilds a map of format 1, and it waits for every disk.
  return !is_disk_unreconciled;
}

}  // namespace

bool was_purged_since_rebuild(const MapState& state, VolumeId id, Revision record_revision) {
  const ClusterRecord& cluster = *state.get_cluster();
  return id <= state.get_last_volume_id() && state.get_extent_count(id) == 0 &&
         !is_number_in_use(state, id) &&
         (record_revision != Revision::none ? record_revision >= cluster.revision_base
                                            : id > cluster.last_recovered_volume);
}

bool is_accounted_for(const MapState& state, const UnassignedExtent& extent,
                      bool is_disk_unreconciled) {
  const VolumeId id = extent.extent.volume;
  if (const VolumeRecord* volume = state.find_volume(id)) {
    if (is_other_volume(*volume, extent)) return false;
    const FoundEntry entry = state.find_entry(extent.extent);
    if (entry == nullptr) {
      // An empty extent keeps the record of a growth that a rebuild has missed on its disk.
      return volume->state == VolumeState::deleting ||
             (!extent.has_data && extent.volume_size_bytes <= volume->size_bytes);
    }
    return entry->epoch > extent.epoch && (entry->is_unconfirmed || !extent.has_data ||
                                           has_moved(*entry, extent, is_disk_unreconciled));
  }
  // A salvaged disk reports no data without an entry, but can hold a volume that a rebuild missed.
  if (!extent.has_data && extent.epoch == Epoch::none && !is_disk_unreconciled) return true;
  if ((extent.volume_revision != Revision::none || !is_disk_unreconciled) &&
      was_purged_since_rebuild(state, id, extent.volume_revision)) {
    return true;
  }
  const auto purge = PurgeRecord::parse_value(state.find_stored_value(make_purge_key(id)));
  return extent.creation_id != Uuid() && purge.get_creation_id() == extent.creation_id;
}

std::vector<ExtentId> list_accounted_extents(const MapState& state,
                                             const HeartbeatRequest& request) {
  std::vector<ExtentId> extents;
  if (request.history.unassigned_extents.empty()) return extents;
  const bool is_unreconciled = std::ranges::any_of(request.disks, [&](const DiskReport& report) {
    const DiskRecord* record = state.find_disk(report.disk);
    return record == nullptr || record->is_unreconciled;
  });
  for (const UnassignedExtent& extent : request.history.unassigned_extents) {
    if (is_accounted_for(state, extent, is_unreconciled)) extents.push_back(extent.extent);
  }
  return extents;
}

bool has_missed_writes(const MapState& state, const UnassignedExtent& extent) {
  const VolumeRecord* volume = state.find_volume(extent.extent.volume);
  const FoundEntry entry = state.find_entry(extent.extent);
  return extent.has_data && extent.entry && volume != nullptr && entry != nullptr &&
         volume->state != VolumeState::deleting && !is_other_volume(*volume, extent) &&
         !entry->is_unconfirmed &&
         compare_lineage(*entry, *extent.entry, extent.disk) == Lineage::missed;
}

}  // namespace evac
