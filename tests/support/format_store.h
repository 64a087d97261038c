#pragma once

#include "disk/engine/block_store.h"

namespace evac {

/// Like open_block_store, but first formats a blank device, without encryption.
inline Task<Result<std::unique_ptr<BlockStore>>> format_and_open_store(
    std::unique_ptr<Device> device, StoreOptions options) {
  if (!EVAC_CO_TRY(co_await store::read_superblock(*device))) {
    EVAC_CO_TRY(co_await format_disk(
        *device, store::make_superblock(options.cluster_id, options.extent_blocks,
                                        device->get_properties().size_bytes)));
  }
  co_return co_await open_block_store(std::move(device), options);
}

}  // namespace evac
