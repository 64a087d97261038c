#pragma once

#include "tools/cli/cluster_session.h"

namespace evac {

/// Shows progress on stderr until the map records no copy on any of `disks`, the state of which
/// was read before the drain was ordered. Fails if one of them is undrained or removed first.
Result<void> wait_for_drain(ClusterSession& session, const std::vector<DiskSummary>& disks);

}  // namespace evac
