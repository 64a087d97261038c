#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Computes the disk capacity whose addition unblocks moves, in whatever order they take it.
class Shortfall {
 public:
  explicit Shortfall(const Fleet& fleet) : fleet_(fleet) {}

  /// Counts a copy of `size_bytes` that has to leave `disk` for one of `disk_class`, or else of its
  /// own kind.
  void add_copy(DiskId disk, uint64_t size_bytes, DiskClass disk_class = {});
  /// Largest first. Each size is valid for `evac disk add`, also as format_size prints it.
  std::vector<RackShortfall> list_racks() const;

 private:
  /// Adds what the copies for disks of `kind` need.
  void add_racks(DiskKind kind, std::vector<RackShortfall>& shortfalls) const;

  const Fleet& fleet_;
  ByKind<boost::unordered_flat_map<DiskId, uint64_t>> disk_bytes_;
  uint64_t largest_copy_bytes_ = 0;
};

uint64_t sum_shortfalls(std::span<const RackShortfall> shortfalls);

}  // namespace evac
