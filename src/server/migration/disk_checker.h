#pragma once

#include "server/shard_state.h"
#include "server/storage_shard.h"

namespace evac {

/// Checks this shard's share of the server's disks without writing to them, and reports the results
/// until a controller has finished the upgrade. `records` are the server's disks in the map.
Task<void> check_disks_until_upgrade(ShardState& shard, ServerContext& context,
                                     const ShardOptions& options, std::vector<DiskRecord> records);

}  // namespace evac
