#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "client/shared_writer.h"
#include "client/volume.h"
#include "client/volume_settler.h"

namespace evac {

/// Writes a volume at one generation. It assigns versions and, on an ordinary volume, executes the
/// writes to each block in order, merging those that queue behind one in progress.
class VolumeWriter {
 public:
  /// A change to a part of one block, or to all of the blocks of a run.
  struct Patch {
    uint32_t count_blocks() const { return BlockRange{offset, length}.count_blocks(); }

    uint32_t offset = 0;
    uint32_t length = 0;
    /// `length` bytes, or empty for zeros.
    Buffer data;
  };

  /// No other writer of an ordinary volume may ever have the generation of `settler`.
  VolumeWriter(std::shared_ptr<VolumeSettler> settler, bool is_shared);

  Generation get_generation() const { return generation_; }
  /// Makes all later writes fail with `error`.
  void fence(Error error) {
    if (shared_writer_) shared_writer_->fence(error);
    status_ = std::unexpected(std::move(error));
  }
  const Result<void>& get_status() const {
    return shared_writer_ ? shared_writer_->get_status() : status_;
  }
  /// Null unless the volume is shared.
  SharedWriter* get_shared_writer() { return shared_writer_ ? &*shared_writer_ : nullptr; }

  Task<Result<void>> write(uint64_t block_number, Patch patch, const WriteGate& gate);
  /// Returns for each block of `range` whether zeroing it needs no write.
  Task<Result<std::vector<bool>>> find_zeroed_blocks(ExtentRange range);

  /// Waits for the writes to an ordinary volume, which continue when their callers are cancelled.
  Task<void> wait_until_idle();
  /// Makes the writes in progress precede the later reads of the connections from
  /// `connection_number` on, whose peer can have abandoned them.
  void order_before_reads(uint64_t connection_number);
  /// Waits, at most for the I/O timeout, for the writes that have to precede a read.
  Task<Result<void>> wait_for_earlier_writes(uint64_t connection_number,
                                             uint64_t first_block_number, uint64_t block_count);
  /// True if a write that has failed can still change its block.
  bool has_failed_write() const { return !failed_blocks_.empty(); }
  /// Takes note that a client does not know when one of its writes took effect.
  void record_unanswered_write() { has_unanswered_write_ = true; }
  bool has_unanswered_write() const { return has_unanswered_write_; }

 private:
  /// Patches that are saved under one version.
  struct Batch {
    boost::container::small_vector<Patch, 1> patches;
    /// Allocated with the first patch, so that the batch gets its permit before later requests.
    uint64_t sequence_number = 0;
    std::optional<Result<void>> result;
    /// Also notified when the batch enters `batches_after_timeout_`.
    Signal completed;
  };

  /// The first batches of a block's queue, for which reads wait.
  struct EarlierWrites {
    size_t batch_count = 0;
    uint64_t first_connection_number = std::numeric_limits<uint64_t>::max();
    Signal batch_completed;
  };

  struct FailedWrite {
    Version version;
    /// Absent if the memory for it was exhausted, and empty for zeros.
    std::optional<Buffer> contents;
    /// The latest epoch of an unanswered request of the block's failed writes. A replica with a
    /// later epoch refuses that request.
    std::optional<Epoch> unanswered_epoch;
  };

  struct CachedBlock {
    uint64_t block_number = 0;
    /// Empty for zeros.
    Buffer data;
    Epoch epoch = Epoch::none;
  };

  Task<Result<void>> queue_patch(uint64_t block_number, Patch patch, const WriteGate& gate);
  std::shared_ptr<Batch> create_batch();
  /// Adds `patch` to the batch that the block saves next, and returns that.
  std::shared_ptr<Batch> join_batch(uint64_t block_number, Patch patch);
  /// Saves a run as one batch. Returns null unless all of its blocks are idle.
  std::shared_ptr<Batch> start_run(uint64_t first_block_number, const Patch& patch);
  /// Saves `batch`, or without one the block's next batch, and then starts those that follow it.
  Task<void> run_batch(uint64_t first_block_number, std::shared_ptr<Batch> batch);
  Task<Result<void>> wait_for_batch(Batch& batch, TimePoint start_time) const;
  Task<Result<void>> save_batch(uint64_t block_number, const Batch& batch);
  /// Updates what the writer knows about the blocks after their write of `data` has ended.
  void record_result(uint64_t block_number, const Batch& batch, Version version, Buffer data,
                     bool is_saved, bool has_unanswered_request);
  /// Returns `refusal` if the write never takes effect, and otherwise an unknown outcome.
  /// `sent_version` is its lowest version that a replica can have stored.
  Task<Result<void>> resolve_refusal(Error refusal, uint64_t block_number, uint32_t block_count,
                                     std::optional<Version> sent_version);
  /// Returns the contents to which a partial write applies; see "Partial writes" in
  /// docs/protocol.md.
  Task<Result<Buffer>> read_base(uint64_t block_number);
  /// True if a request of a failed write can reach a replica that has the block's cached epoch.
  bool has_request_in_flight(uint64_t block_number) const;
  /// True if the block is a hole that none of this writer's failed writes can fill any more.
  Task<Result<bool>> has_failed_without_effect(uint64_t block_number);
  Task<Result<Buffer>> merge_patches(uint64_t block_number, const Batch& batch);
  /// Removes the block from `cached_blocks_`, and returns its data if that is still valid.
  std::optional<Buffer> take_cached_block(uint64_t block_number);

  std::shared_ptr<VolumeSettler> settler_;
  BlockRegister& blocks_;
  Generation generation_;
  std::optional<SharedWriter> shared_writer_;
  Result<void> status_;
  bool has_unanswered_write_ = false;

  uint64_t write_count_ = 0;
  /// The blocks whose latest write has failed.
  boost::unordered_flat_map<uint64_t, FailedWrite> failed_blocks_;
  /// How many of them have `contents` other than zeros.
  size_t failed_content_count_ = 0;

  /// The blocks with a write in progress, each with the batch that follows it, if any.
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Batch>> queues_;
  Signal queues_emptied_;
  /// The sequence numbers of the batches whose time in the queue counts toward the I/O timeout:
  /// their block's previous batch has timed out, and no earlier batch has succeeded since.
  std::set<uint64_t> batches_after_timeout_;
  /// By block number.
  std::map<uint64_t, EarlierWrites> earlier_writes_;
  /// The results of the latest acknowledged partial writes, oldest first, which spare the next one
  /// a read. Within one epoch, only a newer writer can have changed them, and then that write
  /// fails.
  std::vector<CachedBlock> cached_blocks_;
  TaskScope block_tasks_;
};

}  // namespace evac
