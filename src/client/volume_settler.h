#pragma once

#include <map>
#include <set>

#include "client/block_register.h"

namespace evac {

/// Reads a volume at one generation, and keeps the unacknowledged writes of lower generations from
/// changing a block that the owner has read; see "Settling" in docs/protocol.md.
class VolumeSettler {
 public:
  enum class Role : uint8_t {
    /// Cannot become the owner, and needs only ordinary reads.
    reader,
    /// Can become the owner.
    candidate,
    owner,
  };
  /// By block number, the versions that were read although a higher one can still appear.
  using ProvisionalReads = std::map<uint64_t, Version>;

  VolumeSettler(ControllerClient& controllers, std::shared_ptr<BlockRegister> blocks,
                Generation generation, Role role, bool is_settled,
                ProvisionalReads provisional_reads = {})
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
  /// Takes note that the map records `generation` as settled.
  void observe_settled(Generation generation) { is_volume_settled_ |= generation == generation_; }
  /// Continues as a reader.
  ProvisionalReads resign();

  /// Has the contract of BlockRegister::read.
  Task<Result<std::vector<Block>>> read(uint64_t first_block_number, BlockRange range = {},
                                        std::span<std::byte> destination = {});
  /// Like BlockRegister::find_holes, without the holes that a former writer can still fill.
  Task<Result<HoleMap>> find_holes(ExtentRange range);
  /// True if only a write of this generation can change the block.
  bool is_settled(uint64_t block_number) const;
  bool has_provisional_reads() const { return !provisional_reads_.empty(); }
  /// Fails, and forgets the provisional reads, unless their blocks are unchanged.
  Task<Result<void>> confirm_provisional_reads();

 private:
  bool is_extent_settled(uint64_t block_number) const;
  /// True while the block is being settled, or has a provisional read.
  bool is_settling(uint64_t block_number) const;
  Task<Result<std::vector<Block>>> read_unsettled_blocks(uint64_t first_block_number,
                                                         BlockRange range,
                                                         std::span<std::byte> destination);
  /// Returns `block`, which a read of `range` has returned, or the contents with which it is
  /// settled.
  Task<Result<Block>> settle_read(uint64_t block_number, BlockRange range, Block block);
  /// Stores the block's contents under this generation, and returns them. Precondition: the block
  /// is locked.
  Task<Result<Block>> rewrite_block(uint64_t block_number);
  Result<void> check_unchanged(uint64_t block_number, Version version) const;
  Task<void> lock_block(uint64_t block_number);
  void unlock_block(uint64_t block_number);

  Task<void> sweep_extents();
  Task<Result<void>> settle_extent(uint32_t extent_index);

  ControllerClient& controllers_;
  std::shared_ptr<BlockRegister> blocks_;
  Generation generation_;
  Role role_;
  bool is_volume_settled_;
  /// Covers the extents of the sweep.
  std::vector<bool> settled_extents_;
  ProvisionalReads provisional_reads_;
  std::set<uint64_t> locked_blocks_;
  /// The rewrites that have ended.
  uint64_t rewrite_count_ = 0;
  Signal block_unlocked_;
  TaskScope sweep_;
};

}  // namespace evac
