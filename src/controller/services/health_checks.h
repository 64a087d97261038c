#pragma once

#include "controller/controller_state.h"
#include "controller/name_list.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Returns the checks that apply to the disks, the map and the clients. `status` has all its
/// counts.
std::vector<HealthCheck> run_health_checks(const ControllerState& controller,
                                           const ClusterStatus& status);

/// Adds `checks` to those of `status`, sorts them and updates its `health`.
void add_health_checks(ClusterStatus& status, std::vector<HealthCheck> checks);

}  // namespace evac
