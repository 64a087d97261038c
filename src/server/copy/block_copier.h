#pragma once

#include "server/shard_state.h"

namespace evac {

inline bool is_throttled(IoPriority priority) { return priority > IoPriority::exposed; }

/// Transfers the blocks that a synchronization has chosen, in batches and at the pace that the
/// present priority of its job allows.
class BlockCopier {
 public:
  /// The arguments must outlive this object.
  BlockCopier(ShardState& shard, HostedDisk& disk, ExtentId extent, const ObservedEntry& observed,
              SynchronizationJob& job)
      : shard_(shard), disk_(disk), extent_(extent), observed_(observed), job_(job) {}

  /// Fetches `indices` in order and stores them durably, except those that `source` cannot read.
  /// Fails with ErrorCode::retry if the job is paused or has no waiter.
  Task<Result<void>> copy_blocks(DiskId source, std::vector<uint32_t> indices);
  Task<Result<void>> store_blocks(std::vector<Block> blocks);
  SpaceClass get_space_class() const;

 private:
  bool is_planned() const { return job_.priority != IoPriority::repair; }
  bool is_rotational() const { return disk_.store->get_device().get_properties().is_rotational; }
  size_t get_batch_size() const;
  Task<Result<void>> copy_batch(DiskId source, std::span<const uint32_t> indices);
  Task<Result<void>> transfer_blocks(DiskId source, std::vector<uint32_t> indices);
  Task<Result<void>> wait_for_throttle();

  ShardState& shard_;
  HostedDisk& disk_;
  ExtentId extent_;
  const ObservedEntry& observed_;
  SynchronizationJob& job_;
};

}  // namespace evac
