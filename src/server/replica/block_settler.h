#pragma once

#include "protocol/settling_messages.h"
#include "server/shard_state.h"

namespace evac {

/// Settles one block with the other members, at the present epoch of `replica`; see "Ballots" in
/// docs/takeover.md. The status of the result is unset. The error is ErrorCode::corrupt if no
/// sufficient version is readable, ErrorCode::io_error if `disk` cannot store it for
/// SettlingGoal::local, and otherwise ErrorCode::unavailable.
/// A synchronization under the union rule passes its floor as `union_floor`. Unverified members can
/// then promise, and the ballot has the highest version that a member reports, at least that floor.
/// Members that know another name than `volume_name` take no part.
Task<Result<SettleBlockRequest::Response>> settle_replica_block(
    ShardState& shard, DiskId disk, Replica& replica, uint32_t index, SettlingGoal goal,
    std::optional<Version> union_floor = {}, std::optional<ObservedName> volume_name = {});

}  // namespace evac
