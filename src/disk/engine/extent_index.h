#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "disk/engine/entry_group.h"

namespace evac::store {

/// One trim record for the blocks in [first_index, end_index).
struct TrimRange {
  bool has_block(uint32_t index) const { return first_index <= index && index < end_index; }

  uint32_t first_index = 0;
  uint32_t end_index = 0;
  Version version;
};

/// The encoding of a journal record other than its entries.
inline constexpr uint64_t kRecordOverhead = 16;

/// The contribution of one block to a digest, which is the sum of these.
uint64_t hash_block(uint32_t index, Version version);
uint64_t get_varint_size(uint64_t value);
/// Includes one byte for the entry's share of the journal record that holds it.
uint64_t get_entry_checkpoint_size(uint32_t index, IndexEntry entry);

/// The records of one extent. A block has an entry of its own, lies in one TrimRange, or has no
/// record.
class ExtentIndex {
 public:
  bool is_empty() const { return groups_.empty() && trim_ranges_.empty(); }
  /// Returns zeros for a block of a TrimRange, and version 0 for a block without a record.
  IndexEntry get_entry(uint32_t index) const;
  /// Replaces the block's record and slot version. An `entry` of version 0 erases them. Returns the
  /// block's previous own entry.
  IndexEntry set_entry(uint32_t index, IndexEntry entry);

  /// Replaces the records of the blocks of `range`. Version 0 erases them.
  void set_trim_range(TrimRange range);
  /// Returns the ranges that overlap [first_index, end_index), in ascending order.
  std::span<const TrimRange> find_trim_ranges(uint32_t first_index, uint32_t end_index) const;
  void erase_trim_records(Version highest_version);

  /// Returns the version in the header of the block's slot, if its entry has a higher one.
  std::optional<Version> find_slot_version(uint32_t index) const;
  void set_slot_version(uint32_t index, Version version);

  const EntryGroup* find_group(uint32_t number) const;
  /// Starts to load the memory that find_group(`number`) reads.
  void prefetch_group(uint32_t number) const {
    if (number < groups_.size()) __builtin_prefetch(&*groups_.nth(number));
  }
  /// Returns false, and changes nothing, unless each entry of `group` has a version and a slot
  /// below `slot_count`. Precondition: no block of group `number` has a record.
  bool add_data_group(uint32_t number, EntryGroup& group, uint32_t slot_count);

  uint64_t get_digest() const { return digest_; }
  /// The parts of the digest for each kDigestRangeBlocks. Those of the further ranges are 0.
  std::span<const uint64_t> get_range_digests() const {
    return {range_digests_.data(), range_digests_.size()};
  }
  uint32_t get_data_block_count() const { return data_block_count_; }
  /// A TrimRange counts as one record.
  uint32_t get_trim_record_count() const { return trim_entry_count_ + trim_ranges_.size(); }
  Version get_highest_trim_version() const { return highest_trim_version_; }
  /// The journal payload that the records take in a checkpoint.
  uint64_t get_checkpoint_size() const;

  /// Calls `visit(index, entry)` for the blocks from `first_index` on that have entries of their
  /// own, in ascending order, while it returns true. Returns false if `visit` did.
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
  /// Erases the entries in [first_index, end_index) that `is_erased(entry)` selects.
  void erase_entries(uint32_t first_index, uint32_t end_index, const auto& is_erased);
  /// Like set_trim_range, but leaves the entries unchanged.
  void replace_trim_ranges(TrimRange range);
  void erase_slot_version(uint32_t index);
  /// Adds `difference`, modulo 2^64, to the digests that cover the block at `index`.
  void change_digests(uint32_t index, uint64_t difference);
  /// Adds the blocks of `range` to the digests, or subtracts them.
  void change_digests(const TrimRange& range, bool is_added);

  Groups groups_;
  /// Sorted and disjoint. Adjacent ones have different versions.
  std::vector<TrimRange> trim_ranges_;
  boost::container::flat_map<uint32_t, Version> slot_versions_;
  uint64_t digest_ = 0;
  boost::container::small_vector<uint64_t, 1> range_digests_;
  uint64_t record_bytes_ = 0;
  uint32_t data_block_count_ = 0;
  uint32_t trim_entry_count_ = 0;
  Version highest_trim_version_;
};

}  // namespace evac::store
