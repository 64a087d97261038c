#pragma once

#include "client/block_register.h"

namespace evac {

/// One writer of a volume. It holds the attach generation, assigns versions, and executes the
/// writes to each block in order, merging those that queue behind one in progress.
class VolumeWriter {
 public:
  /// A change to part or all of one block.
  struct Patch {
    uint32_t offset = 0;
    uint32_t length = 0;
    /// `length` bytes, or empty for zeros.
    Buffer data;
  };

  VolumeWriter(ClientContext& context, std::shared_ptr<BlockRegister> blocks, VolumeId volume,
               bool is_shared);

  /// Makes this the volume's writer, with at least `generation`. Precedes every write.
  Task<Result<void>> attach(Generation generation);
  /// True if `attach` would return at once.
  bool is_attached(Generation generation) const {
    return is_shared_ || (generation <= generation_ && generation_ == requested_generation_);
  }
  /// The generation of this writer's requests; Generation::none before the first write.
  Generation get_generation() const { return generation_; }
  /// True if a write that has failed, or whose caller may have been cancelled, can still change one
  /// of the `count` blocks from `first_block_number`.
  bool has_unsettled_write(uint64_t first_block_number, uint64_t count) const;

  Task<Result<void>> write(uint64_t block_number, Patch patch);

 private:
  /// Patches that are saved under one version.
  struct Batch {
    boost::container::small_vector<Patch, 1> patches;
    Result<void> result;
    Signal completed;
  };

  struct SavedBlock {
    uint64_t block_number = 0;
    /// Empty for zeros.
    Buffer data;
  };

  Task<void> store_generation();
  Task<void> drain_block(uint64_t block_number);
  Task<Result<void>> save_batch(uint64_t block_number, const Batch& batch);
  /// Takes a new version if the extent's write fence overtakes the write.
  Task<Result<void>> write_above_fence(uint64_t block_number, Buffer data);
  void record_failed_block(uint64_t block_number, const Buffer& data);
  /// ErrorCode::fenced if the block has a version of a later writer.
  Task<Result<Block>> read_as_writer(uint64_t block_number);
  /// Returns the contents to which a partial write applies; see "Partial writes" in
  /// docs/protocol.md.
  Task<Result<Buffer>> read_base(uint64_t block_number);
  Task<Result<Buffer>> merge_patches(uint64_t block_number, const Batch& batch);
  /// Removes the block from `saved_blocks_`, and returns its data if it was there.
  std::optional<Buffer> take_saved_block(uint64_t block_number);
  Task<Result<Version>> choose_version(uint64_t block_number);

  ClientContext& context_;
  std::shared_ptr<BlockRegister> blocks_;
  VolumeId volume_;
  bool is_shared_;

  Generation requested_generation_ = Generation::none;
  Generation generation_ = Generation::none;
  /// The map's answer about `generation_`; absent while the controllers cannot be reached.
  std::optional<Result<void>> attach_result_;
  Signal attach_progressed_;

  uint64_t write_count_ = 0;
  uint64_t client_id_;
  uint64_t hybrid_clock_ = 0;
  bool has_failed_write_ = false;
  /// The contents of the blocks whose latest write of this generation has failed.
  boost::unordered_flat_map<uint64_t, Buffer> failed_blocks_;
  /// `failed_blocks_` had no room for a block.
  bool has_unrecorded_failure_ = false;

  /// The blocks with a write in progress, each with the batch that follows it, if any.
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Batch>> queues_;
  Signal queues_emptied_;
  /// The results of the latest acknowledged partial writes of `generation_`, oldest first, which
  /// spare the next one a read. Only a newer writer can have changed them, and then that write
  /// fails.
  std::vector<SavedBlock> saved_blocks_;
  TaskScope attach_task_;
  TaskScope block_tasks_;
};

}  // namespace evac
