#pragma once

#include <map>

#include "controller/fleet/fleet.h"
#include "controller/services/hitting_set.h"
#include "map/synchronization_quorum.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Finds the extents that cannot synchronize without offline disks, and the fewest servers that end
/// their wait; see "Witnesses" in docs/design/synchronization.md.
class AwaitedDisks {
 public:
  /// `fleet` must outlive this object.
  explicit AwaitedDisks(const Fleet& fleet) : fleet_(fleet) {}

  /// Call it at most once for each extent.
  void add_extent(ExtentId extent, const ExtentEntry& entry);
  /// Adds the check `awaited_disks` if an extent waits.
  void add_check(const MapState& state, std::vector<HealthCheck>& checks) const;

 private:
  /// Records the servers that `quorum` awaits, and those that it awaits after each has returned.
  /// Returns false if there is none.
  bool add_awaited_servers(const SynchronizationQuorum& quorum);

  const Fleet& fleet_;
  std::map<VolumeId, std::set<uint32_t>> extent_indices_;
  std::set<DiskId> disks_;
  /// One server of each set must return.
  std::set<NameSet> server_sets_;
};

}  // namespace evac
