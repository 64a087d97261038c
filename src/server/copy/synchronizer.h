#pragma once

#include "server/shard_state.h"

namespace evac {

struct SynchronizationProgress {
  bool is_complete = false;
  uint32_t copied_block_count = 0;
  /// As in SynchronizeRequest::Response.
  std::optional<std::vector<DiskId>> possible_holders;
  uint32_t read_back_block_count = 0;
};

/// Starts or joins the synchronization of `replica` at its present epoch, and waits until it ends
/// or `deadline` passes. See docs/design/synchronization.md.
Task<Result<SynchronizationProgress>> synchronize_replica(
    ShardState& shard, HostedDisk& disk, std::shared_ptr<Replica> replica, IoPriority priority,
    DiskId preferred_source, TimePoint deadline, bool keeps_reserve = false,
    bool ignores_pause = false);

}  // namespace evac
