#pragma once

#include <set>

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Finds the offline disks without which extents cannot synchronize; see "Witnesses" in
/// docs/synchronization.md.
class AwaitedDisks {
 public:
  /// Call it at most once for each extent.
  void add_extent(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry);
  /// Adds the check `awaited_disks` if an extent waits.
  void add_check(const Fleet& fleet, std::vector<HealthCheck>& checks) const;

 private:
  uint64_t extent_count_ = 0;
  std::set<DiskId> disks_;
};

}  // namespace evac
