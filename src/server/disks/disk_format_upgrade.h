#pragma once

#include "disk/engine/block_store.h"
#include "server/shard_view.h"

namespace evac {

/// Raises `store` to disk format 3 once the cluster has switched to it. Until then, the previous
/// release can still open the disk.
Task<void> upgrade_disk_format(ShardView& view, BlockStore& store);

}  // namespace evac
