#pragma once

#include "protocol/settling_messages.h"
#include "server/shard_state.h"

namespace evac {

/// Settles one block with the other members, at the present epoch of `replica`; see "Ballots" in
/// docs/takeover.md. The status of the result is unset. The error is ErrorCode::corrupt if no
/// sufficient version is readable, and otherwise ErrorCode::unavailable.
Task<Result<SettleBlockRequest::Response>> settle_replica_block(ShardState& shard, DiskId disk,
                                                                Replica& replica, uint32_t index,
                                                                SettlingGoal goal);

}  // namespace evac
