#pragma once

#include "controller/controller_state.h"

namespace evac {

/// A duty of the leader. Has the replicas decide every extent of each unsettled volume, and then
/// commits the generation at the start of that sweep as `settled_generation`.
Task<void> sweep_unsettled_volumes(ControllerState& controller);

}  // namespace evac
