#pragma once

#include "net/rpc/rpc_server.h"
#include "server/shard_state.h"

/// A shard's part in measuring and reserving the space of volumes; see docs/guide/volumes.md.
namespace evac {

/// Makes the disks hold the space of reserved volumes. Call it once the replicas have acted on
/// `update`, and before the shard's revision advances.
void apply_reservations(ShardState& shard, const HeartbeatRequest::Response& update);

/// Answers MeasureVolumesRequest and CheckReservationRequest.
void add_volume_space_service(ShardState& shard, RpcServer& server);

}  // namespace evac
