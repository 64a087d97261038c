#pragma once

#include <deque>

#include "disk/engine/record_table.h"
#include "disk/engine/recovery.h"
#include "disk/engine/space_account.h"

namespace evac::store {

enum class Placement : uint8_t {
  /// The first free slot of the extent's zone, so that consecutive blocks are adjacent.
  clustered,
  /// Any slot, after writes to the preferred one have failed.
  random,
};

/// A slot that is being written.
struct SlotClaim {
  BlockKey key;
  IndexEntry entry;
  /// The block is new, and holds a charge in the SpaceAccount.
  bool is_charged = false;
};

/// Keeps the index, the free slots and the journal consistent. Invariants:
///
/// - The index changes only when the journal record of the change is durable, and a record is
///   appended only when its slot is durable. So a slot that the journal names was written whole,
///   and any other slot was never acknowledged.
/// - The records of one block have non-decreasing versions, unless one reverts a corrupt block.
/// - A slot is freed only when recovery would no longer take it for the latest copy of a block.
class Metadata final : private JournalWriter::Source {
 public:
  Metadata(const Layout& layout, IoScheduler& scheduler, RecoveredState state);

  const BlockIndex& get_index() const { return index_; }
  void set_corrupt(BlockKey key, bool is_corrupt) { index_.set_corrupt(key, is_corrupt); }
  JournalWriter& get_journal() { return journal_; }
  const JournalWriter& get_journal() const { return journal_; }
  RecordStore& get_records() { return records_; }
  const RecordStore& get_records() const { return records_; }
  SpaceAccount& get_space() { return space_; }
  const SpaceAccount& get_space() const { return space_; }

  /// If `version` need not be written, returns the position at which the block has at least that
  /// version.
  std::optional<JournalPosition> find_superseding_write(BlockKey key, Version version) const;

  /// Fails with ErrorCode::retry if no slot is free until other writes and commits complete.
  Result<uint32_t> find_slot(BlockKey key, Placement placement);
  Result<SlotClaim> claim_slot(BlockKey key, IndexEntry entry, SpaceClass space_class);
  /// Ends a claim whose write failed or is not needed.
  void abandon_claim(const SlotClaim& claim);
  /// Ends a claim whose slot is durable. Returns the position at which the write is complete.
  /// Precondition: it is not superseded.
  JournalPosition complete_claim(const SlotClaim& claim);
  /// Returns the position at which the write is complete. Precondition: it is not superseded.
  Result<JournalPosition> write_zero(BlockKey key, Version version, SpaceClass space_class);
  /// Like write_zero for a block that has data but no slot.
  Result<JournalPosition> write_lost(BlockKey key, Version version, SpaceClass space_class);

  /// Returns the position at which the floor of `extent` is at least `floor`.
  Result<JournalPosition> raise_floor(ExtentId extent, Version floor);
  /// True if a record of `extent` with a version up to `highest_version` is not durable yet.
  /// `index` restricts it to one block.
  bool has_pending_put(ExtentId extent, Version highest_version,
                       std::optional<uint32_t> index) const;
  TrimPressure get_trim_pressure() const;

  void drop_extent(ExtentId extent);

 private:
  /// A write whose journal record is not durable yet.
  struct PendingPut {
    SlotClaim claim;
    JournalPosition position = 0;
    bool is_dropped = false;
  };
  struct PendingVersion {
    IndexEntry entry;
    JournalPosition position = 0;
  };
  struct PendingFloor {
    ExtentId extent;
    Version floor;
    JournalPosition position = 0;
  };
  struct PendingDrop {
    JournalPosition position = 0;
    std::vector<uint32_t> slots;
  };

  void complete_commit() override;
  uint64_t get_checkpoint_size() const override {
    return index_.get_checkpoint_size() + records_.get_checkpoint_size();
  }
  std::optional<CheckpointCursor> append_checkpoint_record(const CheckpointCursor& cursor) override;

  /// If `first` starts a group that is worth packing, appends that and returns the block after it.
  std::optional<BlockKey> append_checkpoint_group(BlockKey first);
  std::optional<ExtentId> append_checkpoint_floors(ExtentId first_extent);
  /// Succeeds while the index is below `quarter_count` quarters of its limit.
  Result<void> check_index_space(uint64_t quarter_count) const;
  /// Returns true if the block is new, and therefore now holds a charge in the SpaceAccount.
  Result<bool> charge_if_new(BlockKey key, SpaceClass space_class);
  JournalPosition append_put(BlockKey key, IndexEntry entry);
  JournalPosition queue_put(const SlotClaim& claim);
  void apply_claim(const SlotClaim& claim);

  const Layout& layout_;
  BlockIndex index_;
  SlotAllocator allocator_;
  SpaceAccount space_;
  JournalWriter journal_;
  RecordTable records_;
  /// Kept in the journal for release 0.2, which can still open a disk of format 2.
  const uint64_t arm_sequence_;
  /// Of the records for the blocks that recovery has found in armed slots.
  JournalPosition recovery_position_ = 0;
  uint32_t claim_count_ = 0;
  std::deque<PendingPut> pending_puts_;
  /// The last element of `pending_puts_` for each block.
  boost::unordered_flat_map<BlockKey, PendingVersion> pending_versions_;
  std::deque<PendingFloor> pending_floors_;
  std::deque<PendingDrop> pending_drops_;
};

}  // namespace evac::store
