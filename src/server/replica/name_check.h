#pragma once

#include "map/volume_reference.h"
#include "protocol/storage_messages.h"
#include "server/shard_view.h"

namespace evac {

/// Returns ErrorCode::not_found if the volume is deleted, or has another name than in `header`.
inline Result<void> check_volume_name(const ShardView& view, const ReplicaHeader& header) {
  const std::string* name = view.find_volume_name(header.extent.volume);
  if (!header.volume_name || name == nullptr || *name == header.volume_name->name) return {};
  return std::unexpected(make_lost_name_error(header.volume_name->name));
}

}  // namespace evac
