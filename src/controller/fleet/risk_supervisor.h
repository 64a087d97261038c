#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Run by the leader: records in the map each disk's telemetry and firmware, which disks are
/// flagged or drained, and the time of each incident.
Task<void> supervise_risk(ControllerState& controller);

}  // namespace evac
