#pragma once

#include "map/records.h"

/// The parts of the map that disks store, and their position in the map's history; see
/// docs/reference/map-format.md.
namespace evac {

/// One state of the map. A rolled-back map reuses revisions, but never a timeline id.
struct HistoryPosition {
  /// The zero Uuid in a map of format 1.
  Uuid timeline;
  Revision revision = Revision::none;
};

/// A map key and its stored value.
struct RecordCopy {
  std::string key;
  std::string value;
  /// A revision at which the key had this value. The copy with the highest one is the latest.
  Revision revision = Revision::none;
};

/// The value of a disk's key in a RecordCopy.
struct DiskCopy {
  static constexpr size_t kPositionalFieldCount = 2;

  /// Without the fields that heartbeats and registration determine.
  DiskRecord record;
  /// The disk is flagged or lost, and a member of no extent.
  bool is_empty = false;
};

/// A disk stores the records of the disks in its own group.
struct DiskGrouping {
  bool operator==(const DiskGrouping&) const = default;

  uint32_t get_group(DiskId disk) const;

  uint32_t group_count = 1;
  /// Disks are added to the servers in turn, so unshuffled ids can put a group on two servers.
  bool is_shuffled = false;
};

}  // namespace evac
