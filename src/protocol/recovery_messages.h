#pragma once

#include <string>
#include <vector>

#include "map/extent_entry.h"
#include "map/record_copies.h"
#include "protocol/method.h"

/// The requests that recover from a lost or rolled-back map; see docs/operations/map-recovery.md.
namespace evac {

/// A controller notices the loss of the map only once a server has reached it.
inline constexpr std::string_view kEmptyMapMessage =
    "the map lists no disks; start the storage servers, and run `evac map reconcile` if the map "
    "was "
    "lost";

/// The records of the map without its extent entries, which would be outdated.
struct MapBackup {
  static constexpr size_t kPositionalFieldCount = 6;

  ClusterRecord cluster;
  Settings settings;
  /// Element i has id i + 1.
  std::vector<DiskRecord> disks;
  std::vector<VolumeRecord> volumes;
  VolumeId last_volume_id = VolumeId::none;
  Revision revision = Revision::none;
  /// Only in a page of the response.
  VolumeId next_volume = VolumeId::none;
};

struct BackupMapRequest {
  static constexpr Method kMethod = Method::backup_map;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = MapBackup;

  /// See protocol/volume_paging.h.
  std::optional<VolumeId> first_volume;
};

/// Keeps a backup for the next reconciliation, which takes from it only what no disk records.
struct RestoreMapRequest {
  static constexpr Method kMethod = Method::restore_map;
  using Response = EmptyResponse;

  MapBackup backup;
};

/// A volume with unconfirmed extents.
struct IncompleteVolume {
  std::string name;
  uint64_t extent_count = 0;
};

/// Rebuilds a lost or rolled-back map from the disks. In a map that serves, it adds what the disks
/// that have returned since then prove.
struct ReconcileMapRequest {
  static constexpr Method kMethod = Method::reconcile_map;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 5;

    uint64_t online_disk_count = 0;
    uint64_t offline_disk_count = 0;
    uint64_t volume_count = 0;
    std::vector<IncompleteVolume> incomplete_volumes;
    /// One line for each volume or disk that could not keep its name, size or id.
    std::vector<std::string> notes;
  };

  /// Proceeds without the missing disks even if extents are then unconfirmed.
  bool allows_incomplete = false;
  /// The unconfirmed extents of these volumes are served from whatever copies are left.
  std::vector<VolumeId> accepted_volumes;
};

/// What one disk holds of an extent.
struct ExtentHolding {
  static constexpr size_t kPositionalFieldCount = 3;

  ExtentId extent;
  /// The latest entry that the disk has stored. `is_unconfirmed` is set if a later one had it.
  std::optional<ExtentEntry> entry;
  bool has_data = false;
  /// Without `entry`: the epoch of the join under which the disk stores the data, if it is known.
  std::optional<Epoch> join_epoch;
};

struct DiskInventory {
  static constexpr size_t kPositionalFieldCount = 6;

  /// DiskId::none if the disk has no records.
  DiskId id = DiskId::none;
  Revision map_revision = Revision::none;
  /// The disk has stored the records of a snapshot of the map.
  bool is_described = false;
  std::vector<RecordCopy> records;
  std::vector<ExtentHolding> extents;
  /// The disk has lost its journal, so it can lack writes and hold blocks that were freed.
  bool is_salvaged = false;
  /// See UnstoredRecords::is_space_low.
  bool is_record_space_low = false;
};

/// Served by a storage shard, also for a disk whose registration is pending.
struct ReadInventoryRequest {
  static constexpr Method kMethod = Method::read_inventory;
  using Response = DiskInventory;

  Uuid disk;
};

/// Tells a storage shard where the other disks record one of its disks. The lost map can have been
/// the server's only list of its paths. Succeeds if the shard starts to open the disk.
struct OpenRecordedDiskRequest {
  static constexpr Method kMethod = Method::open_recorded_disk;
  using Response = EmptyResponse;

  std::string server;
  std::string path;
  Uuid disk;
};

}  // namespace evac
