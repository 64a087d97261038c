#pragma once

#include <functional>

#include "server/shard_state.h"

namespace evac {

/// Reads every record of an extent at the lowest priority, and returns the unreadable ones.
/// `get_bytes_per_second`, if set, limits the rate.
Task<std::vector<BlockInfo>> scrub_extent(const ShardState& shard, HostedDisk& disk,
                                          ExtentId extent,
                                          std::function<double()> get_bytes_per_second = {});

/// Reads every copy of the superblock and the journal, rewrites the damaged pages, and returns
/// their number.
Task<Result<uint32_t>> scrub_metadata(BlockStore& store);

/// Reads back fresh copies soon, and the metadata and all blocks of the disk once per scrub period.
/// A pass continues after a restart.
Task<void> run_scrubber(const ShardState& shard, HostedDisk& disk);

}  // namespace evac
