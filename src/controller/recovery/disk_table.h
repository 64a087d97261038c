#pragma once

#include <map>
#include <span>

#include "map/map_state.h"
#include "map/record_copies.h"

namespace evac {

/// The disks of the map that a reconciliation builds.
class DiskTable {
 public:
  struct Disk {
    /// The disk is absent, and may have copies.
    bool is_missing() const {
      return !is_present && !is_empty && record.presence != DiskPresence::removed;
    }

    DiskRecord record;
    bool is_empty = false;
    /// The reconciliation has read the disk's inventory.
    bool is_present = false;
    /// The disk is present and was not failed, so no cutover can have skipped two such members.
    bool is_witness = false;
    /// The lost map had the disk as online, so it has freed the extents that had left it.
    bool was_online = false;
    /// An earlier rebuild has missed the disk, which can thus have writes of another history.
    bool was_unreconciled = false;
  };

  DiskTable() = default;
  /// Lists the disks of a map that serves.
  DiskTable(const MapState& state, std::span<const DiskRecord> present_disks);

  /// Element i has id i + 1.
  const std::deque<Disk>& get_disks() const { return disks_; }
  /// Adds offline disks of unknown identity up to `id` if the table is shorter.
  Disk& get_disk(DiskId id);
  /// Gives `disk` the id in its record, or the next one if that is DiskId::none.
  DiskId add_disk(Disk disk);
  /// Returns one of kReplicaCount removed disks, which fill a copy set that has too few holders.
  /// Empty disks in their place could synchronize with each other while the holder is offline.
  DiskId get_filler(size_t index);

  /// Returns the missing disks that are not failed.
  std::vector<const DiskRecord*> list_awaited_disks() const;
  size_t count_missing_servers() const;
  /// Also counts the absent disks that the map lists as empty, which an incomplete map cannot know.
  size_t count_absent_servers() const;
  /// A flash device has no extent, so it counts as missing only beside a missing data disk of its
  /// server, which can need it to open.
  void mark_unused_log_devices();
  /// Sets DiskRecord::is_unreconciled of the missing data disks.
  void mark_missing_disks();

 private:
  std::deque<Disk> disks_;
  DiskList fillers_;
};

/// Merges the copies of disk records.
class DiskEvidence {
 public:
  void add_copy(DiskCopy copy, Revision revision);
  /// Returns the merged copies of the disk's record, or nullptr if there is none.
  const DiskRecord* find_record(Uuid disk) const;
  /// `registration` describes a disk whose inventory was read, and which had `recorded_id`.
  void add_present_disk(const DiskRecord& registration, DiskId recorded_id);
  /// True if the disk is recorded as removed, or as failed and empty.
  bool is_retired(Uuid disk) const;
  /// `last_member` is the highest id in any entry. Adds a line to `notes` for each changed id.
  DiskTable build_table(DiskId last_member, std::vector<std::string>& notes) const;

 private:
  struct KnownDisk {
    DiskCopy copy;
    Revision revision = Revision::none;
    size_t copy_count = 0;
    std::optional<DiskRecord> registration;
  };

  std::map<Uuid, KnownDisk> disks_;
  /// Disks of which an earlier reconciliation knew only the id.
  std::map<DiskId, KnownDisk> unidentified_disks_;
};

}  // namespace evac
