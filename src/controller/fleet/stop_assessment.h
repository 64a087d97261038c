#pragma once

#include "controller/controller_state.h"
#include "protocol/maintenance_messages.h"

namespace evac {

/// Finds what would fail if the targets of `request` stopped now, together with everything that is
/// under maintenance. Leaves `end_time` absent.
Task<StartMaintenanceRequest::Response> assess_stop(ControllerState& controller,
                                                    const StartMaintenanceRequest& request);

}  // namespace evac
