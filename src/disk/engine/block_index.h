#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <vector>

#include "disk/engine/entry_group.h"
#include "protocol/block.h"

namespace evac::store {

struct BlockKey {
  ExtentId extent;
  uint32_t index = 0;

  auto operator<=>(const BlockKey&) const = default;
};

inline size_t hash_value(BlockKey key) {
  return hash_value(key.extent) ^ (size_t{key.index} << 20U);
}

/// The entries of one extent.
class ExtentIndex {
 public:
  bool is_empty() const { return groups_.empty(); }
  IndexEntry get_entry(uint32_t index) const;
  /// An `entry` of version 0 erases. Returns the previous entry.
  IndexEntry set_entry(uint32_t index, IndexEntry entry);
  const EntryGroup* find_group(uint32_t number) const;
  /// Starts to load the memory that find_group(`number`) reads.
  void prefetch_group(uint32_t number) const {
    if (number < groups_.size()) __builtin_prefetch(&*groups_.nth(number));
  }
  /// Precondition: the extent has no group `number`, and every entry of `group` has a slot.
  /// `digest` is the sum of their hashes.
  void add_group(uint32_t number, EntryGroup group, uint64_t digest);
  uint64_t get_digest() const { return digest_; }
  uint32_t get_data_block_count() const { return data_block_count_; }
  uint32_t get_trim_record_count() const { return trim_record_count_; }
  Version get_highest_trim_version() const { return highest_trim_version_; }

  /// Calls `visit(index, entry)` for the entries from `first_index` on, in ascending order, while
  /// it returns true. Returns false if `visit` did.
  template <typename Visitor>
  bool visit_entries(uint32_t first_index, Visitor visit) const {
    for (auto it = groups_.lower_bound(first_index / EntryGroup::kSize); it != groups_.end();
         ++it) {
      const uint32_t start = it->first * EntryGroup::kSize;
      if (!it->second.visit_entries(
              std::max(first_index, start) - start,
              [&](uint32_t offset, IndexEntry entry) { return visit(start + offset, entry); })) {
        return false;
      }
    }
    return true;
  }

 private:
  using Groups = boost::container::flat_map<uint32_t, EntryGroup>;

  Groups::iterator find_or_add_group(uint32_t number);
  /// Most extents have no gaps, which spares the search.
  bool is_at_own_position(uint32_t number) const {
    return number < groups_.size() && groups_.nth(number)->first == number;
  }
  void count_change(uint32_t index, IndexEntry previous, IndexEntry entry);

  Groups groups_;
  uint64_t digest_ = 0;
  uint32_t data_block_count_ = 0;
  uint32_t trim_record_count_ = 0;
  Version highest_trim_version_;
};

/// The version and slot of every written block of a disk, the version floors and the corrupt marks.
/// It holds no trim record at or below the floor of its extent.
class BlockIndex {
 public:
  /// Omits the extents that have only a floor.
  const std::map<ExtentId, ExtentIndex>& get_extents() const { return extents_; }
  std::vector<ExtentId> list_extents() const;
  const ExtentIndex* find_extent(ExtentId extent) const;
  /// Returns zeros at the floor for a block without an entry.
  IndexEntry get_entry(BlockKey key) const;
  /// Returns the previous entry, which has version 0 if there was none. The block is corrupt
  /// afterward only if its slot is kLostSlot.
  IndexEntry set_entry(BlockKey key, IndexEntry entry);
  /// Like set_entry for each element, in order.
  void set_entries(std::span<const std::pair<BlockKey, IndexEntry>> entries);
  /// True if group `number` of `extent` has an entry for each of `written_bits`.
  bool has_entries(ExtentId extent, uint32_t number, uint64_t written_bits) const;
  /// Adds those entries of `group` whose blocks have none. Returns false, and leaves the index
  /// unusable, if one has version 0 or a slot from `slot_count` on.
  bool merge_group(ExtentId extent, uint32_t number, EntryGroup group, uint32_t slot_count);
  /// Returns the group of `key`, unless its entries take less of a checkpoint one by one.
  std::optional<PackedGroup> pack_group(BlockKey key) const;
  void erase_extent(ExtentId extent);

  const std::map<ExtentId, Version>& get_floors() const { return floors_; }
  Version get_floor(ExtentId extent) const;
  void raise_floor(ExtentId extent, Version floor);
  std::vector<TrimmedExtent> list_trimmed_extents() const;
  uint64_t get_trim_record_count() const { return trim_record_count_; }

  bool is_corrupt(BlockKey key) const;
  void set_corrupt(BlockKey key, bool is_corrupt);
  std::vector<ExtentId> list_corrupt_extents() const;

  ExtentSummary get_summary(ExtentId extent) const;
  BlockInfo get_block_info(BlockKey key) const;
  std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index, uint32_t count) const;

  uint64_t get_data_block_count() const { return data_block_count_; }
  /// An upper bound of the journal payload that a checkpoint of the index takes.
  uint64_t get_checkpoint_size() const { return checkpoint_size_; }
  /// The most that one block adds to get_checkpoint_size().
  static constexpr uint64_t kMaximumCheckpointSizePerBlock = 46;

 private:
  BlockInfo make_block_info(BlockKey key, IndexEntry entry) const;
  /// Returns what the floor at `position` adds to get_checkpoint_size().
  uint64_t get_floor_checkpoint_size(std::map<ExtentId, Version>::const_iterator position) const;
  ExtentIndex& find_or_add_extent(ExtentId extent);
  void count_change(uint32_t index, IndexEntry previous, IndexEntry entry);
  void erase_floor(ExtentId extent);

  std::map<ExtentId, ExtentIndex> extents_;
  /// The elements of `extents_` again, for lookups without a cache miss at each level of the tree.
  boost::unordered_flat_map<ExtentId, ExtentIndex*> extents_by_hash_;
  std::map<ExtentId, Version> floors_;
  std::map<ExtentId, std::set<uint32_t>> corrupt_blocks_;
  uint64_t data_block_count_ = 0;
  uint64_t trim_record_count_ = 0;
  uint64_t checkpoint_size_ = 0;
};

}  // namespace evac::store
