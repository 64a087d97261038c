#pragma once

#include "server/shard_state.h"

namespace evac {

/// Asks the controllers to move the extents whose replicas on `disk` stay unverified for lack of
/// space, or fail to store their missing blocks; see "Full disks" in
/// docs/design/synchronization.md. Ends when the disk fails.
Task<void> evict_full_replicas(ShardState& shard, HostedDisk& disk);

}  // namespace evac
