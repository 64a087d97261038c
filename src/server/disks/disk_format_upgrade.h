#pragma once

#include "disk/engine/block_store.h"

namespace evac {

/// Raises `store` to the present disk format.
Task<void> upgrade_disk_format(BlockStore& store);

}  // namespace evac
