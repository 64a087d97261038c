#pragma once

#include "map/map_state.h"
#include "protocol/shard_messages.h"

/// Decides what becomes of the copies that a disk holds although the map does not assign them to
/// it.
namespace evac {

/// True if the map's entry descends from the disk's, or the map proves that none is needed. Only
/// then may the disk learn the extent's state, which can free its data.
bool is_accounted_for(const MapState& state, const UnassignedExtent& extent,
                      bool is_disk_unreconciled);

/// Returns the unassigned extents of `request` for which is_accounted_for holds.
std::vector<ExtentId> list_accounted_extents(const MapState& state,
                                             const HeartbeatRequest& request);

/// True if the map serves the extent without the writes that the disk holds.
bool has_missed_writes(const MapState& state, const UnassignedExtent& extent);

/// Precondition: the map has no volume `id`. True if it had one since its latest rebuild, given
/// that a disk has a copy of the record at `record_revision`, or none.
bool was_purged_since_rebuild(const MapState& state, VolumeId id, Revision record_revision);

}  // namespace evac
