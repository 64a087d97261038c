#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "protocol/block.h"
#include "runtime/signal.h"

namespace evac {

/// The priorities that a copy can have, most urgent first.
inline constexpr std::array kCopyPriorities = {IoPriority::critical, IoPriority::repair,
                                               IoPriority::at_risk, IoPriority::evacuation,
                                               IoPriority::rebalance};

/// Returns the index of `priority` in kCopyPriorities, or their number if no copy has it.
constexpr size_t get_copy_rank(IoPriority priority) {
  return std::ranges::find(kCopyPriorities, priority) - kCopyPriorities.begin();
}

/// Bounds the blocks that copies hold in memory for one disk in one direction, at 32 MiB.
///
/// Waiters are served by priority. A priority that holds nothing gets kReservedBlocks after
/// kReserveDelay, so that it neither starves nor waits for a slow batch of a lower priority.
class BufferBudget {
 public:
  /// 15 MiB take a hard disk 100 ms, ten times the seek to them.
  static constexpr size_t kBatchBlocks = 240;
  /// One batch is on the network while the other is on the disk.
  static constexpr size_t kSharedBlocks = 2 * kBatchBlocks;
  static constexpr size_t kTotalBlocks = 32 * kMiB / kBlockSize;
  static constexpr size_t kReservedBlocks = (kTotalBlocks - kSharedBlocks) / kCopyPriorities.size();
  /// Longer than a batch takes on a loaded hard disk, where a small one costs as many seeks.
  static constexpr Duration kReserveDelay = 2s;

  struct Releaser {
    void operator()(BufferBudget* budget) const;

    IoPriority priority;
    size_t block_count;
  };
  /// Returns its blocks when it is destroyed or reset. The budget must outlive it.
  using Lease = std::unique_ptr<BufferBudget, Releaser>;

  static size_t get_block_count(const Lease& lease) { return lease.get_deleter().block_count; }
  /// Leases at least 1 and at most `block_count` blocks. Returns null at `deadline`.
  Task<Lease> acquire_lease(IoPriority priority, size_t block_count,
                            TimePoint deadline = TimePoint::max());

 private:
  struct Request : ListHook {
    TimePoint reserve_time = get_now() + kReserveDelay;
  };

  /// Returns 0 if the request has to wait.
  size_t compute_grant(const Request& request, size_t rank, size_t block_count) const;

  std::array<size_t, kCopyPriorities.size()> leased_blocks_{};
  std::array<IntrusiveList<Request>, kCopyPriorities.size()> queues_;
  Signal changed_;
};

}  // namespace evac
