#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Run by the leader: records in the map which disks are offline, failed, slow, flagged or drained.
Task<void> supervise_disks(ControllerState& controller);

}  // namespace evac
