#pragma once

#include "server/shard_state.h"

namespace evac {

/// Lets the salvaged blocks of `disk` count as current. The snapshots first lose each extent in
/// which those blocks can differ from what they have read; see docs/design/snapshot-protocol.md.
/// `is_forced` also gives up the writes in a missing write log of any member.
Task<Result<void>> accept_salvaged_blocks(ShardState& shard, HostedDisk& disk, bool is_forced);

}  // namespace evac
