#pragma once

#include "server/shard_state.h"

namespace evac {

/// Chooses the extents of a disk whose trim records are worth a change of the map, and raises their
/// floors.
Task<void> reclaim_trim_records(ShardState& shard, HostedDisk& disk);

}  // namespace evac
