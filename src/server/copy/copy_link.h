#pragma once

#include <map>
#include <numeric>
#include <set>

#include "net/rpc/rpc_client.h"
#include "protocol/copy_messages.h"
#include "runtime/semaphore.h"
#include "server/copy/copy_window.h"

namespace evac {

/// A target's connection to one source shard. It carries only copies, so that no other request
/// waits behind their data.
class CopyLink {
 public:
  CopyLink(Network& network, std::string address, Uuid cluster_id, ProbeClock& clock);

  RpcClient& get_connection() { return connection_; }
  CopyWindow& get_window() { return window_; }
  /// Returns a new batch id, which the source is told to retain until `close_batch`.
  uint64_t open_batch();
  /// `is_staged` says that the source may still hold data of the batch.
  void close_batch(uint64_t batch_id, bool is_staged);
  /// Returns 0 while a batch is open.
  Duration get_idle_time() const;

 private:
  Task<void> report_open_batches();

  RpcClient connection_;
  ProbeClock& clock_;
  CopyWindow window_{clock_};
  uint64_t last_batch_id_ = 0;
  std::set<uint64_t> open_batch_ids_;
  TimePoint last_close_time_ = get_now();
  bool has_reported_ = false;
  bool has_abandoned_batch_ = false;
  Signal batch_abandoned_;
  TaskScope reporter_;
};

/// What the copies to the disks of one shard share.
class CopyTarget {
 public:
  /// 1 MiB takes a hard disk as long as the seek to it.
  static constexpr size_t kMinimumBatchBlocks = 16;

  explicit CopyTarget(Network& network) : network_(network) {}

  /// The link stays valid until the caller suspends, and then for as long as it has an open batch.
  CopyLink& get_link(const std::string& address, Uuid cluster_id, ProbeClock& clock);
  BufferBudget& get_buffers(DiskId disk) { return budgets_[disk]; }
  /// A copy starts with the batch size of the latest one, or with the minimum on an idle shard. The
  /// moves of a storm thus do not fill all buffers, and occupy all disks, in its first second.
  size_t get_first_batch_blocks() const { return first_batch_blocks_; }
  void set_first_batch_blocks(size_t block_count) { first_batch_blocks_ = block_count; }
  /// Counts a pull of `priority` for the lifetime of the result.
  auto count_pull(IoPriority priority) {
    ++pull_counts_[get_copy_rank(priority)];
    return ScopeExit([this, priority] {
      if (--pull_counts_[get_copy_rank(priority)] == 0) pulls_ended_.notify_all();
    });
  }
  size_t count_pulls() const { return std::reduce(pull_counts_.begin(), pull_counts_.end()); }
  bool has_more_urgent_pull(IoPriority priority) const;
  Task<bool> wait_for_more_urgent_pulls(IoPriority priority, TimePoint deadline) {
    return pulls_ended_.wait_until(deadline,
                                   [this, priority] { return !has_more_urgent_pull(priority); });
  }
  /// Spaces the starts of large copies, so that their handshakes and tables do not fill the thread.
  Task<void> wait_for_start();
  /// Large version tables pass no window, so the synchronizations take turns to request them.
  Task<Semaphore::Permit> acquire_table_turn() { return table_turns_.acquire(); }

 private:
  Task<void> close_idle_links();

  Network& network_;
  std::map<DiskId, BufferBudget> budgets_;
  std::map<std::string, CopyLink> links_;
  std::array<size_t, kCopyPriorities.size()> pull_counts_{};
  size_t first_batch_blocks_ = kMinimumBatchBlocks;
  TimePoint next_start_time_;
  Signal pulls_ended_;
  Semaphore table_turns_{1};
  TaskScope expiry_;
};

}  // namespace evac
