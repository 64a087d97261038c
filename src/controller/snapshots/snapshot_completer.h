#pragma once

#include "controller/controller_state.h"

namespace evac {

/// A duty of the leader. It fences the writers that do not report for a snapshot, starts attempts
/// on volumes that have become settled, and abandons the creations that take too long.
Task<void> complete_snapshots(ControllerState& controller);

}  // namespace evac
