#pragma once

#include "controller/fleet/fleet.h"
#include "controller/recovery/recovery_monitor.h"
#include "protocol/admin_messages.h"
#include "protocol/recovery_messages.h"

namespace evac {

/// In the order of their ids.
std::vector<IncompleteVolume> list_incomplete_volumes(const MapState& state);

/// Names the absent disks that a rebuild has missed, if they can hold volumes that the map lacks.
std::optional<std::string> describe_unreconciled_disks(const MapState& state);

/// Fails with `conflict` if unreconciled disks can hold extents beyond the size of `volume`. The
/// version floors of new extents with the same indices would outrank their blocks in a merge.
Result<void> check_no_missed_growth(const MapState& state, const VolumeRecord& volume);

/// Fails with `conflict` if a reconciliation could still take in the writes and snapshots that
/// unreconciled disks hold of `volume`. A snapshot or floor would make them a second history.
Result<void> check_no_missed_writes(const MapState& state, const VolumeRecord& volume);

/// Adds the health checks that compare the map with the disks. Their codes start with "map_".
void add_recovery_checks(const MapState& state, const RecoveryMonitor& monitor,
                         std::vector<HealthCheck>& checks);

/// Returns the number of entries without a volume, which an interrupted reconciliation leaves.
uint64_t count_orphaned_extents(const MapState& state);

/// True if `disk` can hold copies that an incomplete rebuild has not recorded. It is then neither
/// drained nor removable.
bool may_hold_unrecorded_copies(const Fleet& fleet, const MapState& state, DiskId disk);

}  // namespace evac
