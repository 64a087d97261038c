#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "client/layer_tracker.h"
#include "client/session_state_machine.h"
#include "client/volume_session.h"

namespace evac {

/// Executes the writes of one session to an ordinary volume. It assigns versions, writes each block
/// in order, merges the writes that queue behind one in progress, and repeats a write whose
/// generation has ended.
///
/// Invariant: a block that the session has read changes only by a write that was in progress during
/// that read, or started later. A block with an unknown write is therefore read only under a later
/// generation, which fences that write.
class VolumeWriter {
 public:
  /// The requests to controllers that a writer needs.
  class Session {
   public:
    virtual ~Session() = default;
    /// Succeeds once the session has entered the state `writing`.
    virtual Task<Result<void>> acquire_claim() = 0;
    /// Succeeds once the cached record has a generation above `generation`.
    virtual Task<Result<void>> end_generation(Generation generation) = 0;
  };

  VolumeWriter(Session& session, SessionStateMachine& state, LayerTracker& layers,
               CachedVolume& volume, const ClientSessionTimeouts& timeouts)
      : session_(session),
        state_(state),
        layers_(layers),
        volume_(volume),
        blocks_(volume.get_blocks()),
        timeouts_(timeouts) {}

  /// If the caller is cancelled, the write continues within its generation, and later reads of its
  /// blocks wait for it.
  Task<Result<void>> write_patch(uint64_t block_number, BlockPatch patch, const WriteGate& gate);
  Task<Result<ZeroedBlocks>> find_zeroed_blocks(ExtentRange range);
  Task<void> wait_until_idle();

  /// Makes the writes in progress precede the later reads of the connections from
  /// `connection_number` on, whose peer can have abandoned them.
  void order_before_reads(uint64_t connection_number);
  /// Waits for the writes that have to precede a connection's read, and fences the unknown writes
  /// of its blocks.
  Task<Result<ReadView>> prepare_read(uint64_t connection_number, ExtentRange range);

  /// Waits for the writes whose callers have left, and ends the generation of the unknown writes.
  Task<Result<void>> fence_failed_writes();

  /// True if a write of the latest known generation has an unknown outcome.
  bool has_unfenced_write() const;
  /// Forgets the unknown writes that the cached record shows as decided.
  void forget_settled_writes();

 private:
  /// The writer's own reads wait for no write.
  static constexpr uint64_t kOwnConnectionNumber = 0;

  /// Patches that are saved together.
  struct Batch {
    boost::container::small_vector<BlockPatch, 1> patches;
    /// Allocated with the first patch, so that the batch gets its permit before later requests.
    uint64_t sequence_number = 0;
    /// The zero patches alone. It runs only if the batch has data too and gets ErrorCode::no_space,
    /// and otherwise has the same result.
    std::shared_ptr<Batch> trims;
    bool has_data = false;
    size_t caller_count = 0;
    /// The reads of the connections from this number on wait for the batch.
    uint64_t first_ordered_connection = std::numeric_limits<uint64_t>::max();
    /// The lowest and the highest version that a replica can have stored.
    std::optional<Version> first_sent_version;
    Version last_sent_version;
    /// WriteOutcomeUnknown::has_possible_holder of any of those versions.
    bool has_possible_holder = false;
    /// The layer of all its versions of `layer_generation`, which is none until the first send.
    Layer layer = Layer::base;
    Generation layer_generation = Generation::none;
    std::optional<Result<void>> result;
    /// Also notified when the batch enters `batches_after_timeout_`.
    Signal completed;
  };

  /// The writes of one block. At least one is present.
  struct BlockQueue {
    std::shared_ptr<Batch> running;
    std::shared_ptr<Batch> next;
  };

  struct CachedBlock {
    uint64_t block_number = 0;
    /// Empty for zeros.
    Buffer data;
    Epoch epoch = Epoch::none;
    Generation generation = Generation::none;
  };

  std::shared_ptr<Batch> create_batch();
  /// Adds `patch` to the batch that the block saves next, and returns that.
  std::shared_ptr<Batch> join_batch(uint64_t block_number, BlockPatch patch);
  /// Saves a run as one batch. Returns null unless all of its blocks are idle.
  std::shared_ptr<Batch> start_run(uint64_t first_block_number, const BlockPatch& patch);
  /// Saves the block's running batch, or else its next one, and then starts those that follow it.
  Task<void> run_batch(uint64_t first_block_number);
  Task<Result<void>> wait_for_batch(Batch& batch, TimePoint start_time) const;
  Task<WriteOutcome> save_batch(uint64_t block_number, Batch& batch);
  /// Sends the batch under new versions until one is acknowledged, or an error is final.
  Task<Result<void>> send_batch(uint64_t block_number, Batch& batch);
  /// Sends the batch under one version of `generation`. ErrorCode::fenced if that has ended.
  Task<Result<void>> send_version(uint64_t block_number, Batch& batch, Generation generation);
  /// Fences and discards a batch with `data` that only some members had space for. Returns
  /// `refusal` only if the batch has not been read, and can no longer take effect.
  Task<Error> undo_batch(uint64_t block_number, Batch& batch, Buffer data, Error refusal);
  /// Returns true if the replicas have decided every block of a fenced batch without it. With the
  /// batch's `data`, it also recognizes an earlier ballot that has done so.
  Task<bool> discard_batch(uint64_t block_number, const Batch& batch, Duration timeout,
                           std::optional<Buffer> data = std::nullopt);
  Task<Result<Buffer>> merge_patches(uint64_t block_number, const Batch& batch,
                                     Generation generation);
  /// Returns the contents to which a partial write of `generation` applies.
  Task<Result<Buffer>> read_base(uint64_t block_number, Generation generation);
  /// Removes the block from `cached_blocks_`, and returns its data if that is still valid.
  std::optional<Buffer> take_cached_block(uint64_t block_number);

  Task<Result<void>> wait_for_ordered_writes(uint64_t connection_number, ExtentRange range);
  /// Returns false if a batch has no result within the I/O timeout.
  Task<bool> wait_for_results(std::vector<std::shared_ptr<Batch>> batches) const;
  /// Returns the highest generation of the unknown writes to `range`, or Generation::none.
  Generation find_unknown_generation(ExtentRange range) const;
  /// Returns the lowest version that a write to `range` has in progress, or else the next version.
  Version find_unacknowledged_version(ExtentRange range) const;

  Session& session_;
  SessionStateMachine& state_;
  LayerTracker& layers_;
  const CachedVolume& volume_;
  BlockRegister& blocks_;
  const ClientSessionTimeouts& timeouts_;

  uint64_t write_count_ = 0;
  /// The blocks whose latest sent write has an unknown outcome, each with its generation.
  boost::unordered_flat_map<uint64_t, Generation> unknown_writes_;
  /// By block number.
  boost::unordered_flat_map<uint64_t, BlockQueue> queues_;
  Signal queues_emptied_;
  /// The sequence numbers of the batches whose time in the queue counts toward the I/O timeout:
  /// their block's previous batch has timed out, and no earlier batch has succeeded since.
  std::set<uint64_t> batches_after_timeout_;
  /// The results of the latest acknowledged partial writes, oldest first, which save the next one
  /// a read. Within one epoch and generation, only this writer changes them.
  std::vector<CachedBlock> cached_blocks_;
  /// Trims write the unsettled holes of one extent at a time, so that the query of the next one
  /// sees the space that they take in the index.
  Semaphore hole_writes_{1};
  TaskScope block_tasks_;
};

}  // namespace evac
