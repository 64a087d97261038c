#pragma once

#include "controller/recovery/recovery_monitor.h"
#include "protocol/admin_messages.h"
#include "protocol/recovery_messages.h"

namespace evac {

/// In the order of their ids.
std::vector<IncompleteVolume> list_incomplete_volumes(const MapState& state);

/// Adds the health checks that compare the map with the disks. Their codes start with "map_".
void add_recovery_checks(const MapState& state, const RecoveryMonitor::Census& census,
                         std::vector<HealthCheck>& checks);

}  // namespace evac
