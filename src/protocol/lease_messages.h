#pragma once

#include "protocol/storage_messages.h"

namespace evac {

/// How long a replica keeps the space of a LeaseSpaceRequest.
inline constexpr Duration kLeaseLifetime = 2s;

/// Precedes a write to a nearly full disk; see "New blocks" in docs/operations/capacity.md. The
/// replica leases space for those of the blocks that replace no data, or fails with
/// ErrorCode::no_space. A repetition renews the lease.
struct LeaseSpaceRequest {
  static constexpr Method kMethod = Method::lease_space;
  static constexpr size_t kPositionalFieldCount = 5;
  struct Response {
    ReplicaStatus status;
  };

  ReplicaHeader header;
  uint32_t first_index = 0;
  /// Up to kMaximumRangeBlocks.
  uint32_t block_count = 0;
  /// Those of the write.
  Version version;
  Layer layer = Layer::base;
  /// Ends the lease instead, because another member has refused the write.
  bool is_release = false;
};

}  // namespace evac
