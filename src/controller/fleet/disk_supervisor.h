#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Run by the leader: records in the map which disks are offline, failed or slow.
Task<void> supervise_disks(ControllerState& controller);

}  // namespace evac
