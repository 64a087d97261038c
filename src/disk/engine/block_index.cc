#include "disk/engine/block_index.h"

#include <algorithm>
#include <ranges>

namespace evac::store {
namespace {

constexpr uint64_t kPackedRecordOverhead = 40;
/// The index under which the floor enters the digest.
constexpr uint32_t kFloorIndex = UINT32_MAX;

/// The floors, or the joins, of one volume share their journal records. Returns the overhead of
/// such a record if `position` is the only element of its volume in `values`.
uint64_t get_volume_overhead(const auto& values, auto position) {
  const VolumeId volume = position->first.volume;
  const auto next = std::next(position);
  const bool is_shared =
      (position != values.begin() && std::prev(position)->first.volume == volume) ||
      (next != values.end() && next->first.volume == volume);
  return is_shared ? 0 : kRecordOverhead;
}

uint64_t get_floor_checkpoint_size(const std::map<ExtentId, Version>& floors, auto position) {
  return get_volume_overhead(floors, position) +
         get_entry_checkpoint_size(position->first.index, {position->second});
}

uint64_t get_join_checkpoint_size(const std::map<ExtentId, ReplicaJoin>& joins, auto position) {
  const auto& [extent, join] = *position;
  return get_volume_overhead(joins, position) + 3 + get_varint_size(extent.index) +
         get_varint_size(std::to_underlying(join.epoch)) +
         get_varint_size(std::to_underlying(join.revision));
}

/// Returns the parts of the trim ranges that are among `count` blocks from `first_index`.
std::vector<ZeroRange> list_zero_ranges(const ExtentIndex& entries, uint32_t first_index,
                                        uint32_t count) {
  const auto end_index =
      static_cast<uint32_t>(std::min<uint64_t>(uint64_t{first_index} + count, UINT32_MAX));
  std::vector<ZeroRange> ranges;
  for (const TrimRange& range : entries.find_trim_ranges(first_index, end_index)) {
    ranges.push_back({std::max(range.first_index, first_index),
                      std::min(range.end_index, end_index), range.version});
  }
  return ranges;
}

}  // namespace

BlockInfo describe_version(uint32_t index, const StoredVersion& stored) {
  const BlockState data_state = stored.is_corrupt ? BlockState::corrupt : BlockState::data;
  return {index, stored.entry.version, stored.entry.has_data() ? data_state : BlockState::zero,
          stored.layer};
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

void BlockIndex::update_extent(ExtentId extent, const auto& change) {
  ExtentIndex*& entries = extents_by_hash_[extent];
  if (entries == nullptr) entries = &extents_[extent];
  data_block_count_ -= entries->get_data_block_count();
  trim_record_count_ -= entries->get_trim_record_count();
  checkpoint_size_ -= entries->get_checkpoint_size();
  change(*entries);
  data_block_count_ += entries->get_data_block_count();
  trim_record_count_ += entries->get_trim_record_count();
  checkpoint_size_ += entries->get_checkpoint_size();
  if (!entries->is_empty()) return;
  extents_.erase(extent);
  extents_by_hash_.erase(extent);
}

IndexEntry BlockIndex::set_entry(BlockKey key, IndexEntry entry) {
  if (!entry.has_data() && entry.version <= get_floor(key.extent) &&
      !layers_.has_retained_version(key)) {
    entry = {};
  }
  IndexEntry previous;
  update_extent(key.extent,
                [&](ExtentIndex& entries) { previous = entries.set_entry(key.index, entry); });
  set_corrupt(key, entry.slot == kLostSlot);
  return previous;
}

void BlockIndex::set_trim_range(ExtentId extent, TrimRange range) {
  if (range.version <= get_floor(extent)) range.version = {};
  update_extent(extent, [&](ExtentIndex& entries) { entries.set_trim_range(range); });
  const auto corrupt = corrupt_blocks_.find(extent);
  if (corrupt == corrupt_blocks_.end()) return;
  std::set<uint32_t>& indices = corrupt->second;
  indices.erase(indices.lower_bound(range.first_index), indices.lower_bound(range.end_index));
  if (indices.empty()) corrupt_blocks_.erase(corrupt);
}

Version BlockIndex::get_slot_version(BlockKey key) const {
  const ExtentIndex* entries = find_extent(key.extent);
  if (entries == nullptr) return {};
  return entries->find_slot_version(key.index).value_or(entries->get_entry(key.index).version);
}

void BlockIndex::set_slot_version(BlockKey key, Version version) {
  update_extent(key.extent,
                [&](ExtentIndex& entries) { entries.set_slot_version(key.index, version); });
}

StoredVersion BlockIndex::get_head(BlockKey key) const {
  const ExtentIndex* entries = find_extent(key.extent);
  if (entries == nullptr) return {};
  return {layers_.get_head_layer(key), entries->get_entry(key.index),
          entries->find_slot_version(key.index), is_corrupt(key)};
}

void BlockIndex::set_head(BlockKey key, const StoredVersion& head) {
  set_entry(key, head.entry);
  if (head.slot_version) set_slot_version(key, *head.slot_version);
  set_corrupt(key, head.is_corrupt);
}

StoredVersion BlockIndex::get_version(VersionKey key) const {
  StoredVersion stored = get_head(key.block);
  if (stored.layer > key.limit) stored = layers_.get_retained_version(key);
  if (stored.entry.version == Version{}) return {.entry = {get_floor(key.block.extent)}};
  return stored;
}

VersionChain BlockIndex::get_chain(BlockKey key) const {
  VersionChain chain = layers_.get_retained_versions(key);
  if (const StoredVersion head = get_head(key); head.entry.version != Version{}) {
    chain.push_back(head);
  }
  return chain;
}

void BlockIndex::apply_layer_changes(ExtentId extent, std::span<const LayerChange> changes) {
  const BlockKey key{extent, changes.back().index};
  const VersionChain previous = get_chain(key);
  const auto decode_record = [&](const LayerRecord& record) {
    StoredVersion stored = record.decode();
    const StoredVersion* const owner = find_slot_owner(previous, stored.entry.slot);
    stored.is_corrupt = stored.entry.slot == kLostSlot || (owner != nullptr && owner->is_corrupt);
    return stored;
  };
  VersionChain retained = layers_.get_retained_versions(key);
  for (const LayerChange& change : changes) {
    const auto erased = std::ranges::remove_if(retained, [&](const StoredVersion& stored) {
      return (change.first_erased_layer <= stored.layer &&
              stored.layer < change.end_erased_layer) ||
             std::ranges::count(change.retained, stored.layer, &LayerRecord::layer) > 0;
    });
    retained.erase(erased.begin(), erased.end());
    for (const LayerRecord& record : change.retained) {
      retained.insert(std::ranges::upper_bound(retained, record.layer, {}, &StoredVersion::layer),
                      decode_record(record));
    }
  }
  const std::optional<LayerRecord>& head_record = changes.back().head;
  const StoredVersion previous_head = get_head(key);
  StoredVersion head = head_record ? decode_record(*head_record) : previous_head;
  if (retained.empty() && !head.entry.has_data() && head.entry.version <= get_floor(extent)) {
    head = {};
  }
  layers_.set_block(key, previous_head, head, retained);
  if (head_record) set_head(key, head);
}

void BlockIndex::merge_head_layers(BlockKey first, HeadLayerGroup::Layers layers) {
  for (BlockKey key = first; Layer & layer : layers) {
    if (!has_own_entry(key)) layer = Layer::base;
    ++key.index;
  }
  layers_.set_head_layers(first, layers);
}

void BlockIndex::set_version_corrupt(VersionKey key, bool is_corrupt) {
  const StoredVersion head = get_head(key.block);
  if (head.layer <= key.limit) return set_corrupt(key.block, is_corrupt);
  VersionChain retained = layers_.get_retained_versions(key.block);
  const StoredVersion* const stored = find_version(retained, key.limit);
  EVAC_CHECK(stored != nullptr);
  retained[stored - retained.data()].is_corrupt = is_corrupt;
  layers_.set_block(key.block, head, head, retained);
}

ReplicaJoin BlockIndex::get_join(ExtentId extent) const {
  const auto found = joins_.find(extent);
  return found == joins_.end() ? ReplicaJoin{} : found->second;
}

void BlockIndex::set_join(ExtentId extent, ReplicaJoin join) {
  if (const auto previous = joins_.find(extent); previous != joins_.end()) {
    checkpoint_size_ -= get_join_checkpoint_size(joins_, previous);
    joins_.erase(previous);
  }
  if (join == ReplicaJoin{}) return;
  const auto position = joins_.emplace(extent, join).first;
  checkpoint_size_ += get_join_checkpoint_size(joins_, position);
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
  const bool has_trim_range =
      entries != nullptr && !entries->find_trim_ranges(start, start + EntryGroup::kSize).empty();
  if (const EntryGroup* existing = entries == nullptr ? nullptr : entries->find_group(number)) {
    for (uint64_t bits = existing->get_written_bits(); bits != 0; bits &= bits - 1) {
      const auto offset = static_cast<uint32_t>(std::countr_zero(bits));
      group.set_entry(offset, set_entry({extent, start + offset}, {}));
    }
  }
  bool is_added = false;
  update_extent(extent, [&](ExtentIndex& target) {
    is_added = !has_trim_range && target.add_data_group(number, group, slot_count);
  });
  if (is_added) return true;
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
  const auto position = floors_.emplace(extent, floor).first;
  checkpoint_size_ += get_floor_checkpoint_size(floors_, position);
  // Without such a trim record, the block would read as a retained version.
  std::vector<std::pair<BlockKey, IndexEntry>> covering_trims;
  layers_.visit_retained_versions({extent}, [&](uint32_t index, const StoredVersion& /*stored*/) {
    const IndexEntry entry = get_head({extent, index}).entry;
    if (entry.is_trim_record()) covering_trims.emplace_back(BlockKey{extent, index}, entry);
    return true;
  });
  update_extent(extent, [&](ExtentIndex& entries) { entries.erase_trim_records(floor); });
  set_entries(covering_trims);
  for (auto group = layers_.find_next_group({extent}); group && group->extent == extent;
       group = layers_.find_next_group({extent, group->index + EntryGroup::kSize})) {
    merge_head_layers(*group, layers_.get_head_layers(*group));
  }
}

void BlockIndex::erase_floor(ExtentId extent) {
  const auto it = floors_.find(extent);
  if (it == floors_.end()) return;
  checkpoint_size_ -= get_floor_checkpoint_size(floors_, it);
  floors_.erase(it);
}

std::vector<TrimmedExtent> BlockIndex::list_trimmed_extents() const {
  std::vector<TrimmedExtent> extents;
  if (trim_record_count_ == 0) return extents;
  for (const auto& [extent, entries] : extents_) {
    if (entries.get_trim_record_count() == 0) continue;
    const uint32_t record_count =
        entries.get_trim_record_count() - layers_.get_covering_trim_count(extent);
    if (record_count > 0)
      extents.push_back({extent, record_count, entries.get_highest_trim_version()});
  }
  return extents;
}

void BlockIndex::erase_extent(ExtentId extent) {
  erase_floor(extent);
  set_join(extent, {});
  update_extent(extent, [](ExtentIndex& entries) { entries = {}; });
  corrupt_blocks_.erase(extent);
  layers_.erase_extent(extent);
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
  std::ranges::set_union(std::views::keys(corrupt_blocks_), layers_.list_corrupt_extents(),
                         std::back_inserter(extents));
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
          floor, layers_.get_summary(extent)};
}

std::vector<RangeDigest> BlockIndex::list_range_digests(ExtentId extent) const {
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return {};
  const std::span digests = entries->get_range_digests();
  std::vector<RangeDigest> ranges(digests.size());
  for (size_t number = 0; number < ranges.size(); ++number) ranges[number].digest = digests[number];
  if (const auto corrupt = corrupt_blocks_.find(extent); corrupt != corrupt_blocks_.end()) {
    for (const uint32_t index : corrupt->second) {
      ranges.at(index / kDigestRangeBlocks).has_corrupt_block = true;
    }
  }
  return ranges;
}

BlockInfo BlockIndex::make_block_info(BlockKey key, IndexEntry entry) const {
  return describe_version(key.index, {.layer = layers_.get_head_layer(key),
                                      .entry = entry,
                                      .is_corrupt = entry.has_data() && is_corrupt(key)});
}

BlockInfo BlockIndex::get_block_info(BlockKey key) const {
  return make_block_info(key, get_entry(key));
}

std::vector<BlockInfo> BlockIndex::get_table(ExtentId extent, uint32_t first_index, uint32_t count,
                                             bool includes_retained) const {
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return {};
  std::vector<std::pair<uint32_t, BlockInfo>> rows;
  if (includes_retained) {
    layers_.visit_retained_versions(
        {extent, first_index}, [&](uint32_t index, const StoredVersion& stored) {
          if (index - first_index >= count) return false;
          rows.emplace_back(stored.entry.slot, describe_version(index, stored));
          return true;
        });
  }
  entries->visit_entries(first_index, [&](uint32_t index, IndexEntry entry) {
    if (index - first_index >= count) return false;
    rows.emplace_back(entry.slot, make_block_info({extent, index}, entry));
    return true;
  });
  for (const ZeroRange& range : list_zero_ranges(*entries, first_index, count)) {
    for (uint32_t index = range.first_index; index < range.end_index; ++index) {
      rows.emplace_back(kZeroSlot, BlockInfo{index, range.version, BlockState::zero});
    }
  }
  std::ranges::sort(rows, {}, [](const auto& row) {
    return std::tuple(row.first, row.second.index, row.second.layer);
  });
  std::vector<BlockInfo> table;
  table.reserve(rows.size());
  for (const auto& [slot, info] : rows) table.push_back(info);
  return table;
}

RangeTable BlockIndex::get_range_table(ExtentId extent, uint32_t first_index,
                                       uint32_t count) const {
  const ExtentIndex* entries = find_extent(extent);
  if (entries == nullptr) return {};
  RangeTable table{.zero_ranges = list_zero_ranges(*entries, first_index, count)};
  entries->visit_entries(first_index, [&](uint32_t index, IndexEntry entry) {
    if (index - first_index >= count) return false;
    table.blocks.push_back(make_block_info({extent, index}, entry));
    return true;
  });
  return table;
}

}  // namespace evac::store
