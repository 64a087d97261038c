#pragma once

#include "map/volume_reference.h"
#include "net/rpc/rpc_server.h"
#include "protocol/access.h"
#include "protocol/storage_messages.h"
#include "server/shard_view.h"

namespace evac {

/// Returns ErrorCode::not_found if the volume is deleted, or has another name than in `header`.
inline Result<void> check_volume_name(const ShardView& view, const ReplicaHeader& header) {
  const std::string* name = view.find_volume_name(header.extent.volume);
  if (!header.volume_name || name == nullptr || *name == header.volume_name->name) return {};
  return std::unexpected(make_lost_name_error(header.volume_name->name));
}

/// Returns the name under which this shard serves `peer`, for the requests that it makes on the
/// peer's behalf. Otherwise one lagging shard would serve a former name with its peers' data.
inline Result<std::optional<ObservedName>> observe_volume_name(const ShardView& view,
                                                               const ReplicaHeader& header,
                                                               const RpcPeer& peer) {
  const std::string* name = view.find_volume_name(header.extent.volume);
  if (name == nullptr) return header.volume_name;
  EVAC_TRY(check_volume_name(view, header));
  EVAC_TRY(check_volume_access(peer.identity, *name));
  return ObservedName{*name, view.get_revision()};
}

}  // namespace evac
