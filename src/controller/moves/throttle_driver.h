#pragma once

#include "controller/moves/move_scheduler.h"

namespace evac {

/// Run by the leader: feeds a CopyThrottle and publishes its rate for the shards' heartbeats.
Task<void> drive_copy_throttle(ControllerState& controller, const MoveScheduler& scheduler);

}  // namespace evac
