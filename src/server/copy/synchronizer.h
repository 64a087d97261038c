#pragma once

#include "server/shard_state.h"

namespace evac {

/// How long a synchronization without a quorum waits for an offline member of `current` before it
/// treats that member as lost. A longer wait protects unacknowledged writes against longer outages
/// beside a rollback, and delays every restart beside a dead server; see
/// journal/rollback-limits.md.
inline constexpr Duration kOfflineMemberTimeout = 10s;

struct SynchronizationProgress {
  bool is_complete = false;
  uint32_t copied_block_count = 0;
  /// As in SynchronizeRequest::Response.
  std::optional<std::vector<DiskId>> possible_holders;
};

/// Starts or joins the synchronization of `replica` at its present epoch, and waits until it ends
/// or `deadline` passes. See "Synchronization" in docs/protocol.md.
Task<Result<SynchronizationProgress>> synchronize_replica(
    ShardState& shard, HostedDisk& disk, std::shared_ptr<Replica> replica, IoPriority priority,
    DiskId preferred_source, TimePoint deadline, bool keeps_reserve = false);

}  // namespace evac
