#pragma once

#include "server/shard_state.h"

namespace evac {

/// Waits briefly for the revisions in `header` if the shard's view lacks its name or its entry.
Task<Result<void>> wait_for_view(ShardState& shard, const ReplicaHeader& header);

}  // namespace evac
