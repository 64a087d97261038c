#pragma once

#include "simulation/scenario/testbed.h"

namespace evac::simulation {

/// Injects the plan's faults until it is cancelled, which undoes all that are not permanent.
Task<void> inject_random_faults(Testbed& testbed, ControllerClient& controllers);

}  // namespace evac::simulation
