#pragma once

#include "server/shard_state.h"

namespace evac {

/// Erases the records of `disk` that no snapshot needs any longer; see "Reclaiming" in
/// docs/design/snapshot-protocol.md. It runs until it is cancelled or the disk fails.
Task<void> reclaim_retained_versions(const ShardState& shard, HostedDisk& disk);

}  // namespace evac
