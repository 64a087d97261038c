#pragma once

#include "server/shard_state.h"

namespace evac {

struct AcceptanceOptions {
  /// Also gives up the writes in a missing write log of any member.
  bool is_forced = false;
  bool may_damage_locked_snapshots = false;
};

/// Lets the salvaged blocks of `disk` count as current. The snapshots first lose each extent in
/// which those blocks can differ from what they have read; see docs/design/snapshot-protocol.md.
Task<Result<void>> accept_salvaged_blocks(ShardState& shard, HostedDisk& disk,
                                          AcceptanceOptions options);

}  // namespace evac
