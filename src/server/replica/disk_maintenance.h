#pragma once

#include "server/shard_state.h"

namespace evac {

/// Runs the background work of one disk: verification of restarted replicas, repair of corrupt
/// blocks, scrubbing, and probing while the disk is marked slow.
Task<void> maintain_disk(ShardState& shard, HostedDisk& disk);

}  // namespace evac
