#pragma once

#include "tools/cli/cluster_session.h"
#include "tools/local_cluster/cluster_layout.h"

namespace evac {

/// Fails if another program listens on a port of one of `processes`, which are stopped.
Result<void> check_ports(std::span<const LocalProcess> processes);

/// Starts `processes` and waits until each of them listens.
Result<void> start_processes(ClusterSession& session, std::span<const LocalProcess> processes);

/// True if the controllers wait for `evac upgrade finish`.
bool is_upgrade_pending(ClusterSession& session);

/// Waits until every storage shard serves its disks, and the number of degraded extents is zero or
/// no longer falls. Returns early if an upgrade is pending. Fails if a process exits.
Result<void> wait_until_serving(ClusterSession& session, const ClusterLayout& layout);

/// Fails if a server of a new cluster could not create all of its disks.
Result<void> check_new_disks(ClusterSession& session, const ClusterLayout& layout);

}  // namespace evac
