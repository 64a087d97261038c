#include "controller/services/awaited_disks.h"

#include "controller/services/health_checks.h"
#include "map/synchronization_quorum.h"

namespace evac {

void AwaitedDisks::add_extent(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry) {
  if (entry.is_unconfirmed) return;
  SynchronizationQuorum quorum(entry);
  for (const DiskId id : entry.get_members()) {
    const FleetDisk& disk = fleet.get_disk(id);
    if (!fleet.is_available(disk)) continue;
    // A joining member is a witness like a verified one, and its disk does not list it either.
    const bool is_degraded = disk.is_degraded(extent);
    quorum.record_answer({.disk = id,
                          .is_verified = !is_degraded,
                          .is_salvaged = is_degraded && disk.report.is_salvaged});
  }
  const DiskList awaited_disks =
      quorum.list_awaited_members([&](DiskId id) { return fleet.get_disk(id).record.presence; });
  extent_count_ += awaited_disks.empty() ? 0 : 1;
  disks_.insert(awaited_disks.begin(), awaited_disks.end());
}

void AwaitedDisks::add_check(const Fleet& fleet, std::vector<HealthCheck>& checks) const {
  if (disks_.empty()) return;
  std::vector<std::string> names;
  for (const DiskId id : disks_) {
    names.push_back(fmt::format("{} on {}", id, fleet.get_disk(id).record.server));
  }
  checks.push_back(
      {"awaited_disks", CheckSeverity::critical,
       fmt::format("{} extents are neither served nor repaired, because only these offline disks "
                   "can confirm their latest writes: {}",
                   extent_count_, summarize_names(names)),
       "Start their servers, or move the disks to other servers."});
}

}  // namespace evac
