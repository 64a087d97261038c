#pragma once

#include "server/shard_state.h"

namespace evac {

/// Sends heartbeats to one controller and applies its answers to the shard's view of the map.
/// Returns when the map no longer assigns one of the shard's working disks to this process.
Task<void> follow_controller(ShardState& shard, RpcClient& controller);

}  // namespace evac
