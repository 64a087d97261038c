#pragma once

#include "protocol/resolution_messages.h"
#include "server/shard_state.h"

namespace evac {

/// Makes `disk` hold a block that its synchronization may not copy, by a ballot if necessary. The
/// error is ErrorCode::corrupt if no sufficient version is readable, ErrorCode::io_error if `disk`
/// cannot store it, and otherwise ErrorCode::unavailable.
/// A synchronization under the union rule passes its floor as `union_floor`. Unverified members can
/// then promise, and the ballot has the highest version that a member reports, at least that floor.
Task<Result<void>> settle_replica_block(ShardState& shard, DiskId disk, Replica& replica,
                                        uint32_t index, std::optional<Version> union_floor);

}  // namespace evac
