#pragma once

#include <string>

#include "disk/engine/block_store.h"
#include "server/shard_view.h"

/// The value of kRelocatedKey, which says how recent a possible clone was when it left its server.
namespace evac {

/// Call it before `store` receives records of the map at its new server.
Result<std::string> encode_relocation_mark(const BlockStore& store);

/// True if `store` is relocated, and `volume` has a snapshot that was not ready before that.
bool has_snapshot_after_relocation(const BlockStore& store, const ShardView& view, VolumeId volume);

}  // namespace evac
