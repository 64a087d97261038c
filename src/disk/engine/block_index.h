#pragma once

#include <bit>
#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <vector>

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

/// The block reads as zeros.
inline constexpr uint32_t kZeroSlot = UINT32_MAX;
/// The block has data, but no slot holds it.
inline constexpr uint32_t kLostSlot = UINT32_MAX - 1;

struct IndexEntry {
  bool has_data() const { return slot != kZeroSlot; }
  bool has_slot() const { return slot < kLostSlot; }
  bool operator==(const IndexEntry&) const = default;

  Version version;
  uint32_t slot = kZeroSlot;
};

/// The entries of one extent, in groups of 64 blocks that store only the written ones.
class ExtentIndex {
 public:
  IndexEntry get_entry(uint32_t index) const;
  /// Returns the previous entry.
  IndexEntry set_entry(uint32_t index, IndexEntry entry);
  uint64_t get_digest() const { return digest_; }
  uint32_t get_data_block_count() const { return data_block_count_; }

  /// Calls `visit(index, entry)` for the written blocks from `first_index` on, in ascending order,
  /// while it returns true. Returns false if `visit` did.
  template <typename Visitor>
  bool visit_entries(uint32_t first_index, Visitor visit) const {
    for (auto it = groups_.lower_bound(first_index / kGroupSize); it != groups_.end(); ++it) {
      const PackedEntry* entry = it->second.entries.get();
      for (uint64_t bits = it->second.written_bits; bits != 0; bits &= bits - 1, ++entry) {
        const uint32_t index = it->first * kGroupSize + std::countr_zero(bits);
        if (index >= first_index && !visit(index, entry->unpack())) return false;
      }
    }
    return true;
  }

 private:
  static constexpr uint32_t kGroupSize = 64;

  struct [[gnu::packed]] PackedEntry {
    IndexEntry unpack() const { return {{major, minor}, slot}; }

    uint64_t major;
    uint64_t minor;
    uint32_t slot;
  };

  struct Group {
    /// Makes room for a block that was not written before.
    void insert_entry(size_t position);

    uint64_t written_bits = 0;
    /// One for each set bit.
    std::unique_ptr<PackedEntry[]> entries;
  };

  boost::container::flat_map<uint32_t, Group> groups_;
  uint64_t digest_ = 0;
  uint32_t data_block_count_ = 0;
};

/// The version and slot of every written block of a disk, in 21 bytes each, and the corrupt marks.
class BlockIndex {
 public:
  const std::map<ExtentId, ExtentIndex>& get_extents() const { return extents_; }
  const ExtentIndex* find_extent(ExtentId extent) const;
  IndexEntry get_entry(BlockKey key) const;
  /// Returns the previous entry. The block is corrupt afterward only if its slot is kLostSlot.
  IndexEntry set_entry(BlockKey key, IndexEntry entry);
  void erase_extent(ExtentId extent);

  bool is_corrupt(BlockKey key) const;
  void set_corrupt(BlockKey key, bool is_corrupt);
  std::vector<ExtentId> list_corrupt_extents() const;

  ExtentSummary get_summary(ExtentId extent) const;
  BlockInfo get_block_info(BlockKey key) const;
  std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index, uint32_t count) const;

  uint64_t get_data_block_count() const { return data_block_count_; }
  /// An upper bound of the journal payload that a snapshot of the index takes.
  uint64_t get_snapshot_size() const { return snapshot_size_; }
  /// The most that one block adds to get_snapshot_size().
  static constexpr uint64_t kMaximumSnapshotSizePerBlock = 46;

 private:
  BlockInfo make_block_info(BlockKey key, IndexEntry entry) const;

  std::map<ExtentId, ExtentIndex> extents_;
  /// The elements of `extents_` again, for lookups without a cache miss at each level of the tree.
  boost::unordered_flat_map<ExtentId, const ExtentIndex*> extents_by_hash_;
  std::map<ExtentId, std::set<uint32_t>> corrupt_blocks_;
  uint64_t data_block_count_ = 0;
  uint64_t snapshot_size_ = 0;
};

}  // namespace evac::store
