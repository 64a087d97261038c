#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Returns the checks that apply, most severe first. `status` has all its counts.
std::vector<HealthCheck> run_health_checks(const ControllerState& controller,
                                           const ClusterStatus& status);

}  // namespace evac
