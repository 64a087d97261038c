#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Computes the disk capacity whose addition unblocks moves, in whatever order they take it.
class Shortfall {
 public:
  explicit Shortfall(const Fleet& fleet) : fleet_(fleet) {}

  /// Counts a copy of `size_bytes` that has to leave `disk` for one of `disk_class`, or else of its
  /// own kind. If the rack of `disk` is down, it counts for one without the extent's `members`.
  void add_copy(DiskId disk, uint64_t size_bytes, DiskClass disk_class = {},
                std::span<const DiskId> members = {});
  /// Largest first. Each size is valid for `evac disk add`, also as format_size prints it.
  std::vector<RackShortfall> list_racks() const;

 private:
  /// Returns a disk in the rack that is to take the copy of `disk`.
  DiskId find_rack_disk(DiskId disk, std::span<const DiskId> members);
  /// Adds what the copies for disks of `kind` need.
  void add_racks(DiskKind kind, std::vector<RackShortfall>& shortfalls) const;

  const Fleet& fleet_;
  ByKind<boost::unordered_flat_map<DiskId, uint64_t>> disk_bytes_;
  uint64_t largest_copy_bytes_ = 0;
  /// One for each rack that has any. Filled at its first use.
  std::map<uint32_t, DiskId> online_disks_;
};

uint64_t sum_shortfalls(std::span<const RackShortfall> shortfalls);

}  // namespace evac
