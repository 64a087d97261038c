#pragma once

#include "net/rpc/rpc_server.h"
#include "server/shard_state.h"

namespace evac {

/// Answers ReadInventoryRequest for the served disks and for those that wait for a registration.
void add_inventory_service(const ShardState& shard, RpcServer& server);

}  // namespace evac
