#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"

namespace evac {

/// True if neither waiting nor another controller would confirm the absent servers. The status then
/// counts the copies of late servers, and names them.
bool must_answer_unconfirmed(const ControllerState& controller);

/// ControllerState::prepare_read, for a request that also needs the shards' heartbeats. Returns
/// whether the map is current.
Task<Result<bool>> prepare_fleet_read(ControllerState& controller,
                                      bool allows_outdated_map = false);

/// Omits the checks of other processes, which the StatusService adds. Takes time in proportion to
/// the disks and to the extents of the unhealthy ones.
Task<ClusterStatus> compute_status(const ControllerState& controller);

std::vector<DiskSummary> summarize_disks(const ControllerState& controller,
                                         const std::vector<DiskId>& removed_disks = {});

}  // namespace evac
