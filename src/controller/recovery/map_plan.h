#pragma once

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
  /// Of a completion: the accepted losses, each committed before the first page.
  std::vector<KeyValue> loss_events;
  /// Committed after `pages`, so that a volume has all its entries.
  std::vector<KeyValue> volumes;
  /// Of a completion: the disks whose copies or commands the plan takes in; committed last.
  std::vector<KeyValue> reconciled_disks;
  /// Of a completion: another one can confirm the extents of a volume that has regained its layout,
  /// or assign a name that this one releases.
  bool needs_repetition = false;
  uint64_t unconfirmed_extent_count = 0;
  /// Of a rebuild: the volumes whose present disks can all have missed a fence, rename or deletion.
  uint64_t unconfirmed_volume_count = 0;
  ClusterRecord cluster;
};

/// Returns a whole map in place of the one that has `cluster`.
Task<MapPlan> plan_rebuild(const MapEvidence& evidence, ClusterRecord cluster);

}  // namespace evac
