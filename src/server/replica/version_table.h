#pragma once

#include "disk/engine/block_store.h"
#include "protocol/storage_messages.h"

namespace evac {

/// Returns the records that `request` selects among `block_count` blocks from its first index.
RangeTable make_version_table(const BlockStore& store, const GetTableRequest& request,
                              uint32_t block_count);

}  // namespace evac
