#include "disk/engine/layer_index.h"

#include "disk/engine/extent_index.h"

namespace evac::store {
namespace {

/// The fields of a LayerChange, and a record's share of the journal record that holds it.
constexpr uint32_t kLayerRecordOverhead = 10;

uint32_t get_layer_record_size(uint32_t index, const StoredVersion& stored) {
  const uint64_t slot_version_size =
      stored.slot_version ? get_entry_checkpoint_size(0, {*stored.slot_version}) : 0;
  return kLayerRecordOverhead + get_entry_checkpoint_size(index, stored.entry) +
         get_varint_size(std::to_underlying(stored.layer)) + slot_version_size;
}

/// Includes the group's share of the journal record that holds it.
uint64_t get_group_checkpoint_size(const HeadLayerGroup& group) {
  const size_t size = group.get_bytes().size();
  return size == 0 ? 0 : size + size / 8 + kLayerRecordOverhead;
}

}  // namespace

void count_retained_versions(RetainedSummary& summary, uint32_t index,
                             std::span<const StoredVersion> retained, int sign) {
  for (const StoredVersion& stored : retained) {
    // A version has one layer on all replicas, so the digest omits the layer.
    summary.digest += static_cast<uint64_t>(sign) * hash_block(index, stored.entry.version);
    if (stored.entry.has_data()) summary.data_block_count += sign;
    if (stored.is_corrupt) summary.corrupt_block_count += sign;
  }
}

const LayerIndex::ExtentLayers* LayerIndex::find_extent(ExtentId extent) const {
  if (extents_.empty()) return nullptr;
  const auto found = extents_by_hash_.find(extent);
  return found != extents_by_hash_.end() ? found->second : nullptr;
}

const LayerIndex::Group* LayerIndex::find_group(BlockKey key) const {
  const ExtentLayers* const layers = find_extent(key.extent);
  if (layers == nullptr) return nullptr;
  const auto found = layers->groups.find(key.index / EntryGroup::kSize);
  return found != layers->groups.end() ? &found->second : nullptr;
}

std::span<const LayerIndex::RetainedRecord> LayerIndex::find_records(BlockKey key) const {
  const Group* const group = find_group(key);
  if (group == nullptr) return {};
  return std::ranges::equal_range(group->records, key.index % EntryGroup::kSize, {},
                                  &RetainedRecord::offset);
}

StoredVersion LayerIndex::decode_record(BlockKey key, const RetainedRecord& record) const {
  StoredVersion stored{record.layer, {record.version, record.slot}, {}, record.is_corrupt};
  if (record.has_slot_version) {
    stored.slot_version = find_extent(key.extent)->slot_versions.at({key.index, record.layer});
  }
  return stored;
}

Layer LayerIndex::get_head_layer(BlockKey key) const {
  const Group* const group = find_group(key);
  return group != nullptr ? group->heads.get_layer(key.index % EntryGroup::kSize) : Layer::base;
}

HeadLayerGroup::Layers LayerIndex::get_head_layers(BlockKey key) const {
  const Group* const group = find_group(key);
  return group != nullptr ? group->heads.get_layers() : HeadLayerGroup::Layers{};
}

VersionChain LayerIndex::get_retained_versions(BlockKey key) const {
  VersionChain chain;
  for (const RetainedRecord& record : find_records(key))
    chain.push_back(decode_record(key, record));
  return chain;
}

StoredVersion LayerIndex::get_retained_version(VersionKey key) const {
  const std::span records = find_records(key.block);
  const auto end = std::ranges::upper_bound(records, key.limit, {}, &RetainedRecord::layer);
  return end != records.begin() ? decode_record(key.block, *std::prev(end)) : StoredVersion{};
}

void LayerIndex::visit_retained_versions(BlockKey first, const RecordVisitor& visit) const {
  const ExtentLayers* const layers = find_extent(first.extent);
  if (layers == nullptr) return;
  for (auto group = layers->groups.lower_bound(first.index / EntryGroup::kSize);
       group != layers->groups.end(); ++group) {
    for (const RetainedRecord& record : group->second.records) {
      const uint32_t index = group->first * EntryGroup::kSize + record.offset;
      if (index >= first.index && !visit(index, decode_record({first.extent, index}, record))) {
        return;
      }
    }
  }
}

void LayerIndex::count_extent(const ExtentLayers& layers, int64_t sign) {
  data_block_count_ += sign * layers.summary.data_block_count;
  covering_trim_count_ += sign * layers.covering_trim_count;
  checkpoint_size_ += sign * layers.checkpoint_size;
  retained_trim_size_ += sign * layers.retained_trim_size;
}

void LayerIndex::count_block(ExtentLayers& layers, uint32_t index, const StoredVersion& head,
                             std::span<const StoredVersion> retained, int sign) {
  count_retained_versions(layers.summary, index, retained, sign);
  uint64_t data_size = 0;
  uint64_t trim_size = 0;
  for (const StoredVersion& stored : retained) {
    (stored.entry.has_data() ? data_size : trim_size) += get_layer_record_size(index, stored);
  }
  if (!retained.empty() && head.entry.is_trim_record()) {
    if (data_size > 0) layers.covering_trim_count += sign;
    // Its layer can still be unknown during a replay.
    (data_size > 0 ? data_size : trim_size) +=
        get_layer_record_size(index, {kHeadLimit, head.entry});
  }
  layers.record_count += sign * retained.size();
  layers.checkpoint_size += sign * (data_size + trim_size);
  layers.retained_trim_size += sign * trim_size;
}

void LayerIndex::update_group(BlockKey key, const auto& change) {
  ExtentLayers*& layers = extents_by_hash_[key.extent];
  if (layers == nullptr) layers = &extents_[key.extent];
  count_extent(*layers, -1);
  const uint32_t number = key.index / EntryGroup::kSize;
  Group& group = layers->groups[number];
  layers->checkpoint_size -= get_group_checkpoint_size(group.heads);
  change(*layers, group);
  layers->checkpoint_size += get_group_checkpoint_size(group.heads);
  count_extent(*layers, 1);
  if (group.heads.get_bytes().empty() && group.records.empty()) layers->groups.erase(number);
  if (layers->groups.empty()) erase_extent(key.extent);
}

void LayerIndex::set_head_layers(BlockKey key, const HeadLayerGroup::Layers& layers) {
  update_group(key, [&](ExtentLayers&, Group& group) { group.heads = HeadLayerGroup(layers); });
}

void LayerIndex::set_block(BlockKey key, const StoredVersion& previous_head,
                           const StoredVersion& head, std::span<const StoredVersion> retained) {
  const auto offset = static_cast<uint8_t>(key.index % EntryGroup::kSize);
  if (head.layer != previous_head.layer) {
    HeadLayerGroup::Layers layers = get_head_layers(key);
    layers[offset] = head.layer;
    set_head_layers(key, layers);
  }
  const VersionChain previous = get_retained_versions(key);
  if (previous.empty() && retained.empty()) return;
  update_group(key, [&](ExtentLayers& layers, Group& group) {
    count_block(layers, key.index, previous_head, previous, -1);
    count_block(layers, key.index, head, retained, 1);
    for (const StoredVersion& stored : previous) {
      layers.slot_versions.erase({key.index, stored.layer});
    }
    // A new vector has no spare capacity.
    std::vector<RetainedRecord> records;
    records.reserve(group.records.size() - previous.size() + retained.size());
    const auto replaced =
        std::ranges::equal_range(group.records, offset, {}, &RetainedRecord::offset);
    records.assign(group.records.begin(), replaced.begin());
    for (const StoredVersion& stored : retained) {
      records.push_back({stored.layer, stored.entry.version, stored.entry.slot, offset,
                         stored.is_corrupt, stored.slot_version.has_value()});
      if (stored.slot_version) {
        layers.slot_versions[{key.index, stored.layer}] = *stored.slot_version;
      }
    }
    records.insert(records.end(), replaced.end(), group.records.end());
    group.records = std::move(records);
  });
}

void LayerIndex::erase_extent(ExtentId extent) {
  const ExtentLayers* const layers = find_extent(extent);
  if (layers == nullptr) return;
  count_extent(*layers, -1);
  extents_by_hash_.erase(extent);
  extents_.erase(extent);
}

std::optional<BlockKey> LayerIndex::find_next_group(BlockKey first) const {
  for (auto it = extents_.lower_bound(first.extent); it != extents_.end(); ++it) {
    const auto& groups = it->second.groups;
    const auto group =
        groups.lower_bound(it->first == first.extent ? first.index / EntryGroup::kSize : 0);
    if (group != groups.end()) return BlockKey{it->first, group->first * EntryGroup::kSize};
  }
  return std::nullopt;
}

std::optional<BlockKey> LayerIndex::find_next_retaining_block(BlockKey first) const {
  std::optional<BlockKey> next;
  for (auto it = extents_.lower_bound(first.extent); !next && it != extents_.end(); ++it) {
    if (it->second.record_count == 0) continue;
    visit_retained_versions(std::max(first, {it->first, 0}),
                            [&](uint32_t index, const StoredVersion& /*stored*/) {
                              next = {it->first, index};
                              return false;
                            });
  }
  return next;
}

RetainedSummary LayerIndex::get_summary(ExtentId extent) const {
  const ExtentLayers* const layers = find_extent(extent);
  return layers != nullptr ? layers->summary : RetainedSummary{};
}

uint64_t LayerIndex::count_records(ExtentId extent) const {
  const ExtentLayers* const layers = find_extent(extent);
  return layers != nullptr ? layers->record_count : 0;
}

uint32_t LayerIndex::get_covering_trim_count(ExtentId extent) const {
  const ExtentLayers* const layers = find_extent(extent);
  return layers != nullptr ? layers->covering_trim_count : 0;
}

std::vector<ExtentId> LayerIndex::list_retaining_extents() const {
  std::vector<ExtentId> extents;
  for (const auto& [extent, layers] : extents_) {
    if (layers.record_count > 0) extents.push_back(extent);
  }
  return extents;
}

std::vector<ExtentId> LayerIndex::list_corrupt_extents() const {
  std::vector<ExtentId> extents;
  for (const auto& [extent, layers] : extents_) {
    if (layers.summary.corrupt_block_count > 0) extents.push_back(extent);
  }
  return extents;
}

uint64_t LayerIndex::get_checkpoint_size() const {
  // Each of the two stages can end an extent with a record that is not full.
  return checkpoint_size_ + extents_.size() * 3 * kRecordOverhead;
}

}  // namespace evac::store
