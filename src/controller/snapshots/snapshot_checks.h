#pragma once

#include "map/map_state.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Adds the health checks of snapshot policies, mirrors and partial volumes.
void check_snapshots(const MapState& state, std::vector<HealthCheck>& checks);

}  // namespace evac
