#pragma once

#include <deque>

#include "disk/engine/journal_writer.h"

namespace evac::store {

/// A slot that is being written.
struct SlotClaim {
  BlockKey key;
  IndexEntry entry;
  /// The block is new, and holds a charge in the SpaceAccount.
  bool is_charged = false;
  Layer layer = Layer::base;
  /// Of a reversion; see insert_version.
  Version replaced_version;
};

/// A change of a block that has or gets layers.
struct LayeredWrite {
  std::vector<LayerChange> changes;
  /// The block's records after them.
  VersionChain chain;
};

/// A change of the index whose journal record is not durable yet.
struct PendingWrite {
  bool has_block(uint32_t index) const {
    return trim_range ? trim_range->has_block(index) : claim.key.index == index;
  }

  /// With `trim_range`, that of its first block.
  SlotClaim claim;
  JournalPosition position = 0;
  /// Set for a change of version, which keeps the slot of the index entry.
  std::optional<Version> slot_version;
  std::optional<TrimRange> trim_range;
  /// If set, `claim` need not be the block's head.
  std::shared_ptr<const LayeredWrite> layered;
  /// The record of a drop follows, so the write does not reach the index.
  bool is_dropped = false;
};

/// The queue of PendingWrite, in the order of the journal.
class PendingWrites {
 public:
  size_t get_count() const { return writes_.size(); }
  void add_write(const PendingWrite& write);
  /// Removes and returns the next write up to `durable_position` that was not dropped.
  std::optional<PendingWrite> take_durable_write(JournalPosition durable_position);
  /// Marks the writes of `extent` as dropped, and returns those that were not yet.
  std::vector<PendingWrite> drop_extent(ExtentId extent);

  /// Returns the last write of the block that was not dropped, or null.
  const PendingWrite* find_latest(BlockKey key) const;
  /// True if `extent` has a write that was not dropped.
  bool has_effective_write(ExtentId extent) const;
  /// Includes dropped writes. `index` restricts it to one block.
  bool has_write(ExtentId extent, Version highest_version, std::optional<uint32_t> index) const;

 private:
  void erase_lookup(const PendingWrite& write);

  std::deque<PendingWrite> writes_;
  /// These two point into `writes_`: the last single-block write of each block, and the writes of
  /// ranges, oldest first.
  boost::unordered_flat_map<BlockKey, const PendingWrite*> block_writes_;
  std::multimap<ExtentId, const PendingWrite*> range_writes_;
};

}  // namespace evac::store
