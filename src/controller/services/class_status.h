#pragma once

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

std::vector<ClassStatus> summarize_classes(const Fleet& fleet, const MapState& state);

/// Adds the check for extents with a copy outside the class of their volume.
void check_classes(const Fleet& fleet, const MapState& state, std::vector<HealthCheck>& checks);

}  // namespace evac
