#pragma once

#include "simulation/scenario/testbed.h"

namespace evac::simulation {

/// Returns the extents with a short set whose disks are both dead, and recorded as lost.
std::vector<ExtentId> list_lost_short_sets(Testbed& testbed);

/// Does one step of the runbook for those extents, whose status must be critical. Mostly the
/// operator accepts the loss, and both disks stay dead. Otherwise one disk returns.
Task<void> resolve_lost_short_sets(Testbed& testbed, ControllerClient& controllers);

/// Accepts the blocks of one disk of a short set whose disks are both salvaged or possible clones.
Task<void> resolve_unconfirmed_short_sets(Testbed& testbed, ControllerClient& controllers,
                                          RpcClientPool& connections);

}  // namespace evac::simulation
