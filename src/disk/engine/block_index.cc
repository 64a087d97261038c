#include "disk/engine/block_index.h"

#include <algorithm>

#include "base/checksum.h"

namespace evac::store {
namespace {

/// The fields of a journal record other than its entries.
constexpr uint64_t kCheckpointSizePerExtent = 16;
constexpr uint64_t kPackedRecordOverhead = 40;
/// The index under which the floor enters the digest.
constexpr uint32_t kFloorIndex = UINT32_MAX;

uint64_t hash_block(uint32_t index, Version version) {
  if (version == Version{}) return 0;
  return mix_bits(mix_bits(mix_bits(uint64_t{index} + 1) ^ version.major) ^ version.minor);
}

uint64_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1U) + 6) / 7; }

/// Includes one byte for the entry's share of the record that holds it.
uint64_t get_entry_checkpoint_size(uint32_t index, IndexEntry entry) {
  if (entry.version == Version{}) return 0;
  return 1 + get_varint_size(index) + get_varint_size(entry.version.major) +
         get_varint_size(entry.version.minor) + (entry.has_slot() ? 5 : 1);
}

}  // namespace

IndexEntry ExtentIndex::get_entry(uint32_t index) const {
  const EntryGroup* group = find_group(index / EntryGroup::kSize);
  return group == nullptr ? IndexEntry{} : group->get_entry(index % EntryGroup::kSize);
}

IndexEntry ExtentIndex::set_entry(uint32_t index, IndexEntry entry) {
  const auto group = find_or_add_group(index / EntryGroup::kSize);
  const IndexEntry previous = group->second.set_entry(index % EntryGroup::kSize, entry);
  if (group->second.is_empty()) groups_.erase(group);
  count_change(index, previous, entry);
  return previous;
}

ExtentIndex::Groups::iterator ExtentIndex::find_or_add_group(uint32_t number) {
  if (is_at_own_position(number)) return groups_.nth(number);
  if (const auto it = groups_.find(number); it != groups_.end()) return it;
  // A full extent has a power of two of groups, and so no unused capacity.
  groups_.reserve(std::bit_ceil(groups_.size() + 1));
  return groups_.try_emplace(number).first;
}

const EntryGroup* ExtentIndex::find_group(uint32_t number) const {
  const auto it = is_at_own_position(number) ? groups_.nth(number) : groups_.find(number);
  return it == groups_.end() ? nullptr : &it->second;
}

void ExtentIndex::add_group(uint32_t number, EntryGroup group, uint64_t digest) {
  digest_ += digest;
  data_block_count_ += std::popcount(group.get_written_bits());
  find_or_add_group(number)->second = std::move(group);
}

inline void ExtentIndex::count_change(uint32_t index, IndexEntry previous, IndexEntry entry) {
  digest_ += hash_block(index, entry.version) - hash_block(index, previous.version);
  data_block_count_ += uint32_t{entry.has_data()} - uint32_t{previous.has_data()};
  trim_record_count_ += uint32_t{entry.is_trim_record()} - uint32_t{previous.is_trim_record()};
  if (!entry.has_data()) highest_trim_version_ = std::max(highest_trim_version_, entry.version);
}

std::vector<ExtentId> BlockIndex::list_extents() const {
  std::vector<ExtentId> extents;
  extents.reserve(extents_.size());
  for (const auto& [extent, entries] : extents_) extents.push_back(extent);
  for (const auto& [extent, floor] : floors_) {
    if (!extents_by_hash_.contains(extent)) extents.push_back(extent);
  }
  if (extents.size() > extents_.size()) std::ranges::sort(extents);
  return extents;
}

const ExtentIndex* BlockIndex::find_extent(ExtentId extent) const {
  const auto it = extents_by_hash_.find(extent);
  return it == extents_by_hash_.end() ? nullptr : it->second;
}

IndexEntry BlockIndex::get_entry(BlockKey key) const {
  const ExtentIndex* extent = find_extent(key.extent);
  const IndexEntry entry = extent == nullptr ? IndexEntry{} : extent->get_entry(key.index);
  return entry.version != Version{} ? entry : IndexEntry{get_floor(key.extent)};
}

IndexEntry BlockIndex::set_entry(BlockKey key, IndexEntry entry) {
  if (!entry.has_data() && entry.version <= get_floor(key.extent)) entry = {};
  ExtentIndex& entries = find_or_add_extent(key.extent);
  const IndexEntry previous = entries.set_entry(key.index, entry);
  if (entries.is_empty()) {
    extents_.erase(key.extent);
    extents_by_hash_.erase(key.extent);
    checkpoint_size_ -= kCheckpointSizePerExtent;
  }
  count_change(key.index, previous, entry);
  set_corrupt(key, entry.slot == kLostSlot);
  return previous;
}

ExtentIndex& BlockIndex::find_or_add_extent(ExtentId extent) {
  ExtentIndex*& entries = extents_by_hash_[extent];
  if (entries == nullptr) {
    entries = &extents_[extent];
    checkpoint_size_ += kCheckpointSizePerExtent;
  }
  return *entries;
}

inline void BlockIndex::count_change(uint32_t index, IndexEntry previous, IndexEntry entry) {
  data_block_count_ += uint64_t{entry.has_data()} - uint64_t{previous.has_data()};
  trim_record_count_ += uint64_t{entry.is_trim_record()} - uint64_t{previous.is_trim_record()};
  checkpoint_size_ +=
      get_entry_checkpoint_size(index, entry) - get_entry_checkpoint_size(index, previous);
}

bool BlockIndex::has_entries(ExtentId extent, uint32_t number, uint64_t written_bits) const {
  const ExtentIndex* entries = find_extent(extent);
  const EntryGroup* group = entries == nullptr ? nullptr : entries->find_group(number);
  return group != nullptr && (written_bits & ~group->get_written_bits()) == 0;
}

void BlockIndex::set_entries(std::span<const std::pair<BlockKey, IndexEntry>> entries) {
  // An entry is three dependent cache misses away, so each loop loads one level for all of them.
  std::vector<const ExtentIndex*> extents;
  extents.reserve(entries.size());
  for (const auto& [key, entry] : entries)
    __builtin_prefetch(extents.emplace_back(find_extent(key.extent)));
  const auto visit_extents = [&](auto visit) {
    for (size_t position = 0; position < entries.size(); ++position) {
      if (extents[position] != nullptr)
        visit(*extents[position], entries[position].first.index / EntryGroup::kSize);
    }
  };
  visit_extents([](const ExtentIndex& extent, uint32_t number) { extent.prefetch_group(number); });
  visit_extents([](const ExtentIndex& extent, uint32_t number) {
    if (const EntryGroup* group = extent.find_group(number)) group->prefetch_entries();
  });
  for (const auto& [key, entry] : entries) set_entry(key, entry);
}

bool BlockIndex::merge_group(ExtentId extent, uint32_t number, EntryGroup group,
                             uint32_t slot_count) {
  const uint32_t start = number * EntryGroup::kSize;
  const ExtentIndex* entries = find_extent(extent);
  if (const EntryGroup* existing = entries == nullptr ? nullptr : entries->find_group(number)) {
    for (uint64_t bits = existing->get_written_bits(); bits != 0; bits &= bits - 1) {
      const auto offset = static_cast<uint32_t>(std::countr_zero(bits));
      group.set_entry(offset, set_entry({extent, start + offset}, {}));
    }
  }
  uint64_t digest = 0;
  uint64_t size = 0;
  if (group.visit_entries(0, [&](uint32_t offset, IndexEntry entry) {
        digest += hash_block(start + offset, entry.version);
        size += get_entry_checkpoint_size(start + offset, entry);
        return entry.slot < slot_count && entry.version != Version{};
      })) {
    data_block_count_ += std::popcount(group.get_written_bits());
    checkpoint_size_ += size;
    find_or_add_extent(extent).add_group(number, std::move(group), digest);
    return true;
  }
  // An entry without a slot is subject to the floor, or needs a corrupt mark.
  return group.visit_entries(0, [&](uint32_t offset, IndexEntry entry) {
    set_entry({extent, start + offset}, entry);
    return (entry.slot < slot_count || !entry.has_slot()) && entry.version != Version{};
  });
}

std::optional<PackedGroup> BlockIndex::pack_group(BlockKey key) const {
  const uint32_t number = key.index / EntryGroup::kSize;
  const EntryGroup& group = *find_extent(key.extent)->find_group(number);
  uint64_t unpacked_size = 0;
  group.visit_entries(0, [&](uint32_t offset, IndexEntry entry) {
    unpacked_size += get_entry_checkpoint_size(number * EntryGroup::kSize + offset, entry);
    return true;
  });
  PackedGroup packed = group.pack_group(number);
  // Such a long record can leave up to a third of a page unused.
  if ((packed.bytes.size() + kPackedRecordOverhead) * 4 / 3 > unpacked_size) return std::nullopt;
  return packed;
}

Version BlockIndex::get_floor(ExtentId extent) const {
  const auto it = floors_.find(extent);
  return it == floors_.end() ? Version{} : it->second;
}

void BlockIndex::raise_floor(ExtentId extent, Version floor) {
  if (floor <= get_floor(extent)) return;
  erase_floor(extent);
  checkpoint_size_ += get_floor_checkpoint_size(floors_.emplace(extent, floor).first);
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return;
  std::vector<uint32_t> indices;
  entries->visit_entries(0, [&](uint32_t index, IndexEntry entry) {
    if (!entry.has_data() && entry.version <= floor) indices.push_back(index);
    return true;
  });
  for (const uint32_t index : indices) set_entry({extent, index}, {});
}

uint64_t BlockIndex::get_floor_checkpoint_size(
    std::map<ExtentId, Version>::const_iterator position) const {
  // The floors of one volume share their records.
  const VolumeId volume = position->first.volume;
  const auto next = std::next(position);
  const bool is_shared =
      (position != floors_.begin() && std::prev(position)->first.volume == volume) ||
      (next != floors_.end() && next->first.volume == volume);
  return (is_shared ? 0 : kCheckpointSizePerExtent) +
         get_entry_checkpoint_size(position->first.index, {position->second});
}

void BlockIndex::erase_floor(ExtentId extent) {
  const auto it = floors_.find(extent);
  if (it == floors_.end()) return;
  checkpoint_size_ -= get_floor_checkpoint_size(it);
  floors_.erase(it);
}

std::vector<TrimmedExtent> BlockIndex::list_trimmed_extents() const {
  std::vector<TrimmedExtent> extents;
  if (trim_record_count_ == 0) return extents;
  for (const auto& [extent, entries] : extents_) {
    if (entries.get_trim_record_count() == 0) continue;
    extents.push_back(
        {extent, entries.get_trim_record_count(), entries.get_highest_trim_version()});
  }
  return extents;
}

void BlockIndex::erase_extent(ExtentId extent) {
  erase_floor(extent);
  const auto it = extents_.find(extent);
  if (it == extents_.end()) return;
  data_block_count_ -= it->second.get_data_block_count();
  trim_record_count_ -= it->second.get_trim_record_count();
  checkpoint_size_ -= kCheckpointSizePerExtent;
  it->second.visit_entries(0, [&](uint32_t index, IndexEntry entry) {
    checkpoint_size_ -= get_entry_checkpoint_size(index, entry);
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
  const Version floor = get_floor(extent);
  const uint64_t floor_digest = hash_block(kFloorIndex, floor);
  if (entries == nullptr) return {.digest = floor_digest, .version_floor = floor};
  const auto corrupt = corrupt_blocks_.find(extent);
  return {entries->get_digest() + floor_digest, entries->get_data_block_count(),
          corrupt == corrupt_blocks_.end() ? 0 : static_cast<uint32_t>(corrupt->second.size()),
          floor};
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
