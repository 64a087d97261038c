#pragma once

#include <string>
#include <vector>

#include "map/records.h"
#include "protocol/method.h"

/// Requests from operators to controllers that recover from the loss of the map; see
/// docs/map-recovery.md.
namespace evac {

/// The part of the map that the disks cannot supply. It has no extent entries, because they would
/// be outdated; a reconciliation derives them from the disks.
struct MapBackup {
  ClusterRecord cluster;
  Settings settings;
  /// Element i has id i + 1.
  std::vector<DiskRecord> disks;
  std::vector<VolumeRecord> volumes;
  VolumeId last_volume_id = VolumeId::none;
  Revision revision = Revision::none;
};

struct BackupMapRequest {
  static constexpr Method kMethod = Method::backup_map;
  using Response = MapBackup;
};

/// Replaces an unused map with a backup. The cluster then serves nothing until it is reconciled.
struct RestoreMapRequest {
  static constexpr Method kMethod = Method::restore_map;
  using Response = EmptyResponse;

  MapBackup backup;
};

/// Rebuilds the extent entries from the disks, all of which must be online or failed. Fails
/// if all copies of some extent may be on missing disks.
struct ReconcileMapRequest {
  static constexpr Method kMethod = Method::reconcile_map;
  struct Response {
    /// One line for each volume that differs from the backup.
    std::vector<std::string> notes;
  };
};

/// Like ReconcileMapRequest, but treats an extent without a copy on an online disk as unwritten.
struct ForceReconcileMapRequest {
  static constexpr Method kMethod = Method::force_reconcile_map;
  using Response = ReconcileMapRequest::Response;
};

}  // namespace evac
