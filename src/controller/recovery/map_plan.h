#pragma once

#include "controller/fleet/fleet.h"
#include "controller/recovery/map_evidence.h"

namespace evac {

/// The kind of the events that hold ReconcileMapRequest::Response::notes.
inline constexpr const char* kRecoveryNoteKind = "recovered";

/// The map that a reconciliation derives from the disks.
struct MapPlan {
  DiskTable table;
  /// Disks come first, in the order of their ids.
  std::vector<KeyValue> records;
  std::vector<KeyValue> pages;
  /// Committed after `pages`, so that a volume has all its entries.
  std::vector<KeyValue> volumes;
  uint64_t unconfirmed_extent_count = 0;
  ClusterRecord cluster;
};

/// Returns a whole map in place of the one that has `cluster`.
Task<MapPlan> plan_rebuild(const MapEvidence& evidence, ClusterRecord cluster);

/// Returns the changes that add to a serving map what `evidence` proves: confirmed extents, and
/// volumes or parts of them that the rebuild did not find. It also confirms all extents of
/// `accepted_volumes`.
Result<MapPlan> plan_completion(const MapEvidence& evidence, const Fleet& fleet,
                                const MapState& state, const std::set<VolumeId>& accepted_volumes);

}  // namespace evac
