#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <vector>

#include "disk/engine/extent_index.h"
#include "disk/engine/layer_index.h"
#include "map/replica_join.h"
#include "protocol/block.h"

namespace evac::store {

BlockInfo describe_version(uint32_t index, const StoredVersion& stored);

/// The version and slot of every written block of a disk, the version floors, the joins and the
/// corrupt marks. A head is no trim record at or below the floor of its extent, unless it covers
/// a retained record. A method that takes a BlockKey refers to the head.
class BlockIndex {
 public:
  /// Omits the extents that have only a floor.
  const std::map<ExtentId, ExtentIndex>& get_extents() const { return extents_; }
  std::vector<ExtentId> list_extents() const;
  const ExtentIndex* find_extent(ExtentId extent) const;
  /// Returns zeros at the floor for a block without an entry.
  IndexEntry get_entry(BlockKey key) const;
  /// Returns the previous own entry, which has version 0 if there was none. The block is corrupt
  /// afterward only if its slot is kLostSlot.
  IndexEntry set_entry(BlockKey key, IndexEntry entry);
  /// Like set_entry for each element, in order.
  void set_entries(std::span<const std::pair<BlockKey, IndexEntry>> entries);
  /// Like set_entry with zeros for each block of `range`.
  void set_trim_range(ExtentId extent, TrimRange range);
  /// Returns the version that the header of the block's slot must have.
  Version get_slot_version(BlockKey key) const;
  /// Lasts until the next change of the entry. Precondition: the block has a slot.
  void set_slot_version(BlockKey key, Version version);
  /// False for a block without a record, and for one in a TrimRange.
  bool has_own_entry(BlockKey key) const {
    return has_entries(key.extent, key.index / EntryGroup::kSize,
                       uint64_t{1} << key.index % EntryGroup::kSize);
  }
  /// True if group `number` of `extent` has an entry for each of `written_bits`.
  bool has_entries(ExtentId extent, uint32_t number, uint64_t written_bits) const;
  /// Adds those entries of `group` whose blocks have none. Returns false, and leaves the index
  /// unusable, if one has version 0 or a slot from `slot_count` on.
  bool merge_group(ExtentId extent, uint32_t number, EntryGroup group, uint32_t slot_count);
  /// Returns the group of `key`, unless its entries take less of a checkpoint one by one.
  std::optional<PackedGroup> pack_group(BlockKey key) const;
  void erase_extent(ExtentId extent);

  const LayerIndex& get_layers() const { return layers_; }
  /// Returns zeros at the floor if the block has no record up to the limit.
  StoredVersion get_version(VersionKey key) const;
  VersionChain get_chain(BlockKey key) const;
  /// A record that keeps its slot keeps its corrupt mark. Precondition: `changes` belong to one
  /// block, and only the last one has a head.
  void apply_layer_changes(ExtentId extent, std::span<const LayerChange> changes);
  /// Sets the head layers of those blocks of the group at `first` that have an entry.
  void merge_head_layers(BlockKey first, HeadLayerGroup::Layers layers);
  void set_version_corrupt(VersionKey key, bool is_corrupt);

  /// Omits the extents whose join has the default value.
  const std::map<ExtentId, ReplicaJoin>& get_joins() const { return joins_; }
  ReplicaJoin get_join(ExtentId extent) const;
  void set_join(ExtentId extent, ReplicaJoin join);

  const std::map<ExtentId, Version>& get_floors() const { return floors_; }
  Version get_floor(ExtentId extent) const;
  void raise_floor(ExtentId extent, Version floor);
  std::vector<TrimmedExtent> list_trimmed_extents() const;
  /// Like list_trimmed_extents, it counts only the records that a floor can replace.
  uint64_t get_trim_record_count() const {
    return trim_record_count_ - layers_.get_covering_trim_count();
  }

  bool is_corrupt(BlockKey key) const;
  void set_corrupt(BlockKey key, bool is_corrupt);
  std::vector<ExtentId> list_corrupt_extents() const;

  ExtentSummary get_summary(ExtentId extent) const;
  std::vector<RangeDigest> list_range_digests(ExtentId extent) const;
  BlockInfo get_block_info(BlockKey key) const;
  std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index, uint32_t count,
                                   bool includes_retained = false) const;
  RangeTable get_range_table(ExtentId extent, uint32_t first_index, uint32_t count) const;

  /// Includes the retained ones.
  uint64_t get_data_block_count() const {
    return data_block_count_ + layers_.get_data_block_count();
  }
  /// An upper bound of the journal payload that a checkpoint of the index takes.
  uint64_t get_checkpoint_size() const { return checkpoint_size_ + layers_.get_checkpoint_size(); }
  /// The most that one block adds to get_checkpoint_size().
  static constexpr uint64_t kMaximumCheckpointSizePerBlock = 46;

 private:
  BlockInfo make_block_info(BlockKey key, IndexEntry entry) const;
  /// Calls `change(ExtentIndex&)`, and updates the totals of the disk.
  void update_extent(ExtentId extent, const auto& change);
  void erase_floor(ExtentId extent);
  /// Returns version 0 for a block without a record.
  StoredVersion get_head(BlockKey key) const;
  void set_head(BlockKey key, const StoredVersion& head);

  std::map<ExtentId, ExtentIndex> extents_;
  /// The elements of `extents_` again, for lookups without a cache miss at each level of the tree.
  boost::unordered_flat_map<ExtentId, ExtentIndex*> extents_by_hash_;
  std::map<ExtentId, Version> floors_;
  std::map<ExtentId, ReplicaJoin> joins_;
  std::map<ExtentId, std::set<uint32_t>> corrupt_blocks_;
  LayerIndex layers_;
  uint64_t data_block_count_ = 0;
  uint64_t trim_record_count_ = 0;
  uint64_t checkpoint_size_ = 0;
};

}  // namespace evac::store
