#include "disk/engine/block_index.h"

#include <algorithm>

#include "base/checksum.h"

namespace evac::store {
namespace {

/// The fields of a journal record other than its entries.
constexpr uint64_t kSnapshotSizePerExtent = 16;
/// The array of a group grows by this many entries.
constexpr size_t kCapacityStep = 4;

uint64_t hash_block(uint32_t index, Version version) {
  if (version == Version{}) return 0;
  return mix_bits(mix_bits(mix_bits(uint64_t{index} + 1) ^ version.major) ^ version.minor);
}

uint64_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1U) + 6) / 7; }

/// Includes one byte for the entry's share of the record that holds it.
uint64_t get_entry_snapshot_size(uint32_t index, IndexEntry entry) {
  if (entry.version == Version{}) return 0;
  return 1 + get_varint_size(index) + get_varint_size(entry.version.major) +
         get_varint_size(entry.version.minor) + (entry.has_slot() ? 5 : 1);
}

}  // namespace

void ExtentIndex::Group::insert_entry(size_t position) {
  const size_t count = std::popcount(written_bits);
  PackedEntry* const old_entries = entries.get();
  if (count > 1 && count % kCapacityStep != 0) {
    std::copy_backward(old_entries + position, old_entries + count, old_entries + count + 1);
    return;
  }
  const size_t capacity = count == 0 ? 1 : (count / kCapacityStep + 1) * kCapacityStep;
  auto grown = std::make_unique_for_overwrite<PackedEntry[]>(capacity);
  std::copy_n(old_entries, position, grown.get());
  std::copy_n(old_entries + position, count - position, grown.get() + position + 1);
  entries = std::move(grown);
}

IndexEntry ExtentIndex::get_entry(uint32_t index) const {
  const auto it = groups_.find(index / kGroupSize);
  const uint64_t bit = uint64_t{1} << (index % kGroupSize);
  if (it == groups_.end() || (it->second.written_bits & bit) == 0) return {};
  return it->second.entries[std::popcount(it->second.written_bits & (bit - 1))].unpack();
}

IndexEntry ExtentIndex::set_entry(uint32_t index, IndexEntry entry) {
  Group& group = groups_[index / kGroupSize];
  const uint64_t bit = uint64_t{1} << (index % kGroupSize);
  const size_t position = std::popcount(group.written_bits & (bit - 1));
  IndexEntry previous;
  if ((group.written_bits & bit) != 0) {
    previous = group.entries[position].unpack();
  } else {
    group.insert_entry(position);
    group.written_bits |= bit;
  }
  group.entries[position] = {entry.version.major, entry.version.minor, entry.slot};
  digest_ += hash_block(index, entry.version) - hash_block(index, previous.version);
  data_block_count_ += uint32_t{entry.has_data()} - uint32_t{previous.has_data()};
  return previous;
}

const ExtentIndex* BlockIndex::find_extent(ExtentId extent) const {
  const auto it = extents_by_hash_.find(extent);
  return it == extents_by_hash_.end() ? nullptr : it->second;
}

IndexEntry BlockIndex::get_entry(BlockKey key) const {
  const ExtentIndex* extent = find_extent(key.extent);
  return extent == nullptr ? IndexEntry{} : extent->get_entry(key.index);
}

IndexEntry BlockIndex::set_entry(BlockKey key, IndexEntry entry) {
  const auto [it, is_new] = extents_.try_emplace(key.extent);
  if (is_new) extents_by_hash_.emplace(key.extent, &it->second);
  const IndexEntry previous = it->second.set_entry(key.index, entry);
  data_block_count_ += uint64_t{entry.has_data()} - uint64_t{previous.has_data()};
  snapshot_size_ += (is_new ? kSnapshotSizePerExtent : 0) +
                    get_entry_snapshot_size(key.index, entry) -
                    get_entry_snapshot_size(key.index, previous);
  set_corrupt(key, entry.slot == kLostSlot);
  return previous;
}

void BlockIndex::erase_extent(ExtentId extent) {
  const auto it = extents_.find(extent);
  if (it == extents_.end()) return;
  data_block_count_ -= it->second.get_data_block_count();
  snapshot_size_ -= kSnapshotSizePerExtent;
  it->second.visit_entries(0, [&](uint32_t index, IndexEntry entry) {
    snapshot_size_ -= get_entry_snapshot_size(index, entry);
    return true;
  });
  extents_.erase(it);
  extents_by_hash_.erase(extent);
  corrupt_blocks_.erase(extent);
}

bool BlockIndex::is_corrupt(BlockKey key) const {
  const auto it = corrupt_blocks_.find(key.extent);
  return it != corrupt_blocks_.end() && it->second.contains(key.index);
}

void BlockIndex::set_corrupt(BlockKey key, bool is_corrupt) {
  if (is_corrupt) {
    corrupt_blocks_[key.extent].insert(key.index);
  } else if (const auto it = corrupt_blocks_.find(key.extent); it != corrupt_blocks_.end()) {
    it->second.erase(key.index);
    if (it->second.empty()) corrupt_blocks_.erase(it);
  }
}

std::vector<ExtentId> BlockIndex::list_corrupt_extents() const {
  std::vector<ExtentId> extents;
  extents.reserve(corrupt_blocks_.size());
  for (const auto& [extent, indices] : corrupt_blocks_) extents.push_back(extent);
  return extents;
}

ExtentSummary BlockIndex::get_summary(ExtentId extent) const {
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return {};
  const auto corrupt = corrupt_blocks_.find(extent);
  return {entries->get_digest(), entries->get_data_block_count(),
          corrupt == corrupt_blocks_.end() ? 0 : static_cast<uint32_t>(corrupt->second.size())};
}

BlockInfo BlockIndex::make_block_info(BlockKey key, IndexEntry entry) const {
  if (!entry.has_data()) return {key.index, entry.version, BlockState::zero};
  return {key.index, entry.version, is_corrupt(key) ? BlockState::corrupt : BlockState::data};
}

BlockInfo BlockIndex::get_block_info(BlockKey key) const {
  return make_block_info(key, get_entry(key));
}

std::vector<BlockInfo> BlockIndex::get_table(ExtentId extent, uint32_t first_index,
                                             uint32_t count) const {
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return {};
  std::vector<std::pair<uint32_t, BlockInfo>> rows;
  entries->visit_entries(first_index, [&](uint32_t index, IndexEntry entry) {
    if (index - first_index >= count) return false;
    rows.emplace_back(entry.slot, make_block_info({extent, index}, entry));
    return true;
  });
  std::ranges::sort(rows, {},
                    [](const auto& row) { return std::pair(row.first, row.second.index); });
  std::vector<BlockInfo> table;
  table.reserve(rows.size());
  for (const auto& [slot, info] : rows) table.push_back(info);
  return table;
}

}  // namespace evac::store
