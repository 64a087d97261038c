#pragma once

#include "net/rpc/rpc_server.h"
#include "server/shard_state.h"

namespace evac {

/// The replica that a request addresses. Any suspension can make it stale.
struct RequestTarget {
  bool is_stale() const { return !replica || replica->entry.epoch != header->epoch; }
  /// Precondition: the target is not stale.
  ObservedEntry observe_entry() const;
  /// Fails if the disk is no longer served.
  Result<void> check_serving() const;
  /// Also fails if the volume has lost the name of the request, or its snapshot the extent. A
  /// handler that returns data or versions calls it after its last suspension.
  Result<void> revalidate() const;
  /// Has the newer entry, if that is known, for a stale request.
  ReplicaStatus make_status() const;
  /// Precondition: the disk was a member when the request was admitted.
  ReplicaStatus make_current_status() const;

  ShardState* shard = nullptr;
  const ReplicaHeader* header = nullptr;
  ExtentId extent;
  std::shared_ptr<HostedDisk> disk;
  /// Null if the disk is no member.
  std::shared_ptr<Replica> replica;
};

/// Waits for the sender's view of the map, authorizes it, and applies its generation. `header` must
/// outlive the result. `peer` may be omitted for a method that restricted clients cannot call.
Task<Result<RequestTarget>> admit_request(ShardState& shard, const ReplicaHeader& header,
                                          const RpcPeer* peer = nullptr);

Result<std::shared_ptr<HostedDisk>> find_serving_disk(const ShardState& shard, DiskId id);
Result<void> validate_index(const ShardView& view, ExtentId extent, uint32_t index);
Result<void> validate_blocks(const ShardView& view, ExtentId extent, uint32_t first_index,
                             size_t block_count, uint32_t maximum_count);

}  // namespace evac
