#pragma once

#include <set>

#include "controller/fleet/fleet.h"

namespace evac {

/// Fails with ErrorCode::conflict if marking `disks` as failed gives up more than redundant copies:
/// one of their extents has a copy set without a running member, or an offline member outside
/// `disks`. The message names the consequences. Disks that have failed already are ignored.
Result<void> check_safe_to_fail(const Fleet& fleet, const MapState& state,
                                const std::set<DiskId>& disks);

}  // namespace evac
