#pragma once

#include <set>
#include <span>

#include "server/copy/remote_batch.h"
#include "server/shard_state.h"

namespace evac {

/// Transfers the blocks that a synchronization has chosen; see docs/design/copy-path.md.
/// The source reads one batch while this disk writes the previous ones.
class BlockCopier {
 public:
  /// Another member with the same blocks, which takes addresses from the end if the link is slow.
  struct SecondSource {
    DiskId disk = DiskId::none;
    /// Where it lacks the version of the first source.
    std::set<VersionAddress> skipped_addresses;
    /// The first source has not been asked for this many addresses at the end, and any of them can
    /// still be missing.
    size_t taken_count = 0;
  };

  /// The arguments must outlive this object.
  BlockCopier(ShardState& shard, HostedDisk& disk, ExtentId extent, const ObservedEntry& observed,
              SynchronizationJob& job)
      : shard_(shard), disk_(disk), extent_(extent), observed_(observed), job_(job) {}

  /// Fetches `addresses` in order and stores them durably, except those that `source` cannot read.
  /// Fails with ErrorCode::retry if the job is paused, has no waiter or prefers another source, and
  /// with ErrorCode::unavailable if `source` fails. A planned move also runs its EarlyReadBack,
  /// whose failure is ErrorCode::io_error.
  Task<Result<void>> copy_blocks(DiskId source, std::vector<VersionAddress> addresses,
                                 SecondSource& second_source);
  Task<Result<void>> store_blocks(std::vector<Block> blocks);
  /// Fails if the job is paused, has no waiter or could not write.
  Result<void> check_continuation() const;
  /// Waits until the shard's view has the volume's layers of a source that has reported `revision`.
  Task<Result<void>> wait_for_layers(Revision revision);
  SpaceClass get_space_class() const;
  bool is_new_member() const { return !contains_disk(observed_.entry.current, disk_.id); }

 private:
  bool is_planned() const { return is_more_urgent(IoPriority::repair, job_.priority); }
  /// True if another new member needs the same blocks, and writes wait for both.
  bool shares_source() const;
  /// Removes a prefix from `addresses`, and returns when its writes have started.
  Task<Result<void>> copy_batch(DiskId source, std::span<const VersionAddress>& addresses);
  /// True if the thread pulls so few batches that a further connection delays no other copy.
  bool can_add_connection() const;
  /// Copies batches from the end of `unclaimed` while `can_add_connection` holds.
  Task<void> copy_last_batches(SecondSource& source, std::span<const VersionAddress>& unclaimed);
  void adjust_batch_size(size_t pulled_count, Duration pull_time);
  Task<void> write_part(std::vector<Block> blocks, BufferBudget::Lease lease);

  ShardState& shard_;
  HostedDisk& disk_;
  ExtentId extent_;
  const ObservedEntry& observed_;
  SynchronizationJob& job_;
  /// The stages of a second source overlap those of the first, and are not counted.
  CopyTimer* timer_ = &job_.timer;
  size_t batch_blocks_ = shard_.copy_target.get_first_batch_blocks();
  /// The link, and no disk, has limited the last batch.
  bool is_link_slow_ = false;
  /// The last batch shared a slow link with a more urgent copy.
  bool is_yielding_ = false;
  /// The last wait for this disk's buffers was long, so the next one precedes the staging.
  bool is_backlogged_ = false;
  /// The first error of `writes_`.
  Result<void> write_status_;
  TaskScope writes_;
};

}  // namespace evac
