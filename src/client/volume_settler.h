#pragma once

#include <map>
#include <set>

#include "client/block_register.h"
#include "runtime/key_locks.h"

namespace evac {

/// Reads a volume at one generation, and keeps the unacknowledged writes of lower generations from
/// changing a block that the owner has read; see docs/takeover.md.
class VolumeSettler {
 public:
  enum class Role : uint8_t {
    /// Cannot become the owner, and needs only ordinary reads.
    reader,
    /// Can become the owner.
    candidate,
    owner,
  };
  /// Contents of a block that were read although others can still appear.
  struct ProvisionalRead {
    uint64_t hash = 0;
    /// The number of the latest connection at a candidate's read, or 0 for the owner's read.
    uint64_t connection_number = 0;
  };
  struct ProvisionalReads {
    /// By block number.
    std::map<uint64_t, ProvisionalRead> blocks;
    /// Connections up to this number can have read a block that has changed since.
    uint64_t outdated_connection_number = 0;
  };

  VolumeSettler(ControllerClient& controllers, std::shared_ptr<BlockRegister> blocks,
                Generation generation, Role role, bool is_settled,
                ProvisionalReads provisional_reads)
      : controllers_(controllers),
        blocks_(std::move(blocks)),
        generation_(generation),
        role_(role),
        is_volume_settled_(is_settled),
        provisional_reads_(std::move(provisional_reads)) {}

  Generation get_generation() const { return generation_; }
  Role get_role() const { return role_; }
  BlockRegister& get_blocks() const { return *blocks_; }

  /// Settles the first `size_bytes` of the volume in the background, and records that in the map.
  void start_sweep(uint64_t size_bytes);
  /// Extends a sweep that has started, because the map records only one of the whole volume.
  void observe_size(uint64_t size_bytes) {
    if (!settled_extents_.empty()) start_sweep(size_bytes);
  }
  /// Takes note that the map records `generation` as settled.
  void observe_settled(Generation generation) { is_volume_settled_ |= generation == generation_; }
  /// Takes note that a candidate's client owns the volume through another writer, which can have
  /// left unfinished writes of the present generation.
  void observe_other_writer() { has_other_writer_ |= role_ == Role::candidate; }
  /// The numbers of a session's connections ascend from 1.
  void observe_connection(uint64_t connection_number) { connection_number_ = connection_number; }
  /// Connections up to this number must not write, because a block has changed since it was read.
  uint64_t get_outdated_connection_number() const {
    return provisional_reads_.outdated_connection_number;
  }
  /// Continues as a reader.
  ProvisionalReads resign();

  /// Has the contract of BlockRegister::read.
  Task<Result<std::vector<Block>>> read(uint64_t first_block_number, BlockRange range = {},
                                        std::span<std::byte> destination = {});
  /// Like BlockRegister::find_holes, without the holes that a former writer can still fill.
  Task<Result<HoleMap>> find_holes(ExtentRange range);
  /// True if only a write of this generation can change the block.
  bool is_settled(uint64_t block_number) const;
  bool is_provisional(uint64_t block_number) const;
  bool has_provisional_reads() const { return !provisional_reads_.blocks.empty(); }
  /// True if no fenced write has changed a read, or can change a past or later one.
  bool has_only_final_reads() const {
    return is_volume_settled_ && candidate_read_count_ == 0 && !has_provisional_reads() &&
           get_outdated_connection_number() == 0;
  }
  /// Compares the blocks of the provisional reads; see get_outdated_connection_number. After a
  /// failure, the reads are forgotten.
  Task<Result<void>> confirm_provisional_reads();
  /// The owner's writer reports each run before it is sent, and after it has succeeded.
  void record_sent_write(uint64_t first_block_number, uint32_t block_count, Version version);
  void record_acknowledgement(uint64_t first_block_number, uint32_t block_count);

 private:
  ReadView make_view(uint64_t first_block_number, uint64_t last_block_number) const;
  ReadView make_view(uint64_t first_block_number, BlockRange range) const;
  bool is_extent_settled(uint64_t block_number) const;
  /// True while the block is being settled, or has a provisional read.
  bool is_settling(uint64_t block_number) const;
  /// Before the first read of the block's extent, waits for the other writer's writes that its
  /// members have admitted, because they would change the read and so refuse the first write.
  Task<void> wait_for_admitted_writes(uint64_t block_number);
  Task<Result<std::vector<Block>>> read_unsettled_blocks(uint64_t first_block_number,
                                                         BlockRange range,
                                                         std::span<std::byte> destination);
  /// Returns `block`, which a read of `range` has returned, or the contents with which it is
  /// settled.
  Task<Result<Block>> settle_read(uint64_t block_number, BlockRange range, Block block);
  /// True if no write of another writer that is stored already can replace `version`.
  bool is_decided(Version version) const;

  // These return the whole block, which must be locked.
  Task<Result<Block>> read_as_candidate(uint64_t block_number, bool has_all_answers);
  Task<Result<Block>> settle_as_owner(uint64_t block_number);

  /// Has an effect only for a candidate. `block` is whole.
  void record_read(uint64_t block_number, const Block& block);
  void record_change(const ProvisionalRead& read);
  /// If `block` is no write of the owner and differs from its provisional read, fails for the
  /// owner's read, and records the change for a candidate's.
  Result<void> check_unchanged(uint64_t block_number, const Block& block);

  Task<void> sweep_extents();

  ControllerClient& controllers_;
  std::shared_ptr<BlockRegister> blocks_;
  Generation generation_;
  Role role_;
  bool is_volume_settled_;
  bool has_other_writer_ = false;
  /// The extent indices for which wait_for_admitted_writes has completed.
  std::set<uint32_t> awaited_extents_;
  uint64_t connection_number_ = 0;
  /// Covers the extents of the sweep.
  std::vector<bool> settled_extents_;
  ProvisionalReads provisional_reads_;
  /// The calls of read_as_candidate that are in progress.
  size_t candidate_read_count_ = 0;
  KeyLocks block_locks_;
  Version last_sent_version_;
  /// By block number, the lowest version that was sent after the last acknowledgement.
  std::map<uint64_t, Version> unacknowledged_versions_;
  TaskScope sweep_;
};

}  // namespace evac
