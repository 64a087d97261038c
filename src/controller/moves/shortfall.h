#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Sums the disk capacity whose addition would unblock moves. It attributes each copy to the rack
/// that holds it now, where a new disk is always a legal target.
class Shortfall {
 public:
  explicit Shortfall(const Fleet& fleet) : fleet_(fleet) {}

  /// Counts a copy of `size_bytes` that has to leave `disk`.
  void add_copy(DiskId disk, uint64_t size_bytes) { disk_bytes_[disk] += size_bytes; }
  /// Largest first.
  std::vector<RackShortfall> list_racks() const;

 private:
  const Fleet& fleet_;
  boost::unordered_flat_map<DiskId, uint64_t> disk_bytes_;
};

uint64_t sum_shortfalls(std::span<const RackShortfall> shortfalls);

}  // namespace evac
