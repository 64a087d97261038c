#include "disk/engine/checkpoint_builder.h"

namespace evac::store {
namespace {

/// Returns a record of `type` with the next elements of `values` that belong to one volume.
template <typename Value>
std::optional<JournalRecord> make_volume_record(RecordType type,
                                                const std::map<ExtentId, Value>& values,
                                                ExtentId first_extent, const auto& add_value) {
  auto it = values.lower_bound(first_extent);
  if (it == values.end()) return std::nullopt;
  JournalRecord record{.type = type, .extent = {it->first.volume}};
  for (size_t count = 0; count < kMaximumRecordEntries && it != values.end() &&
                         it->first.volume == record.extent.volume;
       ++count, ++it) {
    add_value(record, it->first.index, it->second);
  }
  return record;
}

}  // namespace

void append_value(const RecordSink& append_record, RecordType type, const std::string& key,
                  std::string_view value) {
  for (size_t offset = 0; offset == 0 || offset < value.size(); offset += kMaximumChunkSize) {
    append_record({.type = type,
                   .chunk = ValueChunk{offset == 0 ? key : "", offset,
                                       offset + kMaximumChunkSize >= value.size(),
                                       std::string(value.substr(offset, kMaximumChunkSize))}});
  }
}

std::optional<CheckpointCursor> CheckpointBuilder::append_next_record(
    const CheckpointCursor& cursor) const {
  if (cursor.stage == CheckpointStage::layers) return append_layer_records(cursor.block);
  if (cursor.stage == CheckpointStage::values) {
    if (const auto value = records_.lower_bound(cursor.record_key); value != records_.end()) {
      append_value(append_record_, RecordType::checkpoint_value, value->first, value->second);
      return get_cursor_after_value(value->first);
    }
  } else if (const std::optional<JournalRecord> record = make_index_record(cursor)) {
    append_record_(*record);
    return get_cursor_after_record(*record);
  }
  return CheckpointCursor{static_cast<CheckpointStage>(std::to_underlying(cursor.stage) + 1)};
}

std::optional<JournalRecord> CheckpointBuilder::make_index_record(
    const CheckpointCursor& cursor) const {
  if (cursor.stage == CheckpointStage::joins) return make_join_record(cursor.block.extent);
  if (cursor.stage == CheckpointStage::floors) return make_floor_record(cursor.block.extent);
  if (cursor.stage == CheckpointStage::trim_ranges) return make_trim_range_record(cursor.block);
  if (cursor.stage == CheckpointStage::head_layers) return make_head_layer_record(cursor.block);
  return make_block_record(cursor.block);
}

std::optional<JournalRecord> CheckpointBuilder::make_join_record(ExtentId first_extent) const {
  return make_volume_record(RecordType::checkpoint_join, index_.get_joins(), first_extent,
                            [](JournalRecord& record, uint32_t extent_index, ReplicaJoin join) {
                              record.joins.push_back({extent_index, join});
                            });
}

std::optional<JournalRecord> CheckpointBuilder::make_floor_record(ExtentId first_extent) const {
  return make_volume_record(RecordType::checkpoint_floor, index_.get_floors(), first_extent,
                            [](JournalRecord& record, uint32_t extent_index, Version floor) {
                              record.entries.push_back({extent_index, floor});
                            });
}

std::optional<JournalRecord> CheckpointBuilder::make_trim_range_record(BlockKey first) const {
  const auto& extents = index_.get_extents();
  for (auto it = extents.lower_bound(first.extent); it != extents.end(); ++it) {
    const uint32_t first_index = it->first == first.extent ? first.index : 0;
    JournalRecord record{.type = RecordType::checkpoint_trim_range, .extent = it->first};
    for (const TrimRange& range : it->second.find_trim_ranges(first_index, UINT32_MAX)) {
      for (uint32_t start = std::max(range.first_index, first_index); start < range.end_index;) {
        uint32_t end = start;
        while (end < range.end_index && !is_pending_({record.extent, end})) ++end;
        if (end > start) record.trim_ranges.push_back({start, end, range.version});
        if (record.trim_ranges.size() == kMaximumRecordEntries) return record;
        start = end + 1;
      }
    }
    if (!record.trim_ranges.empty()) return record;
  }
  return std::nullopt;
}

std::optional<JournalRecord> CheckpointBuilder::make_block_record(BlockKey first) const {
  const auto& extents = index_.get_extents();
  for (auto it = extents.lower_bound(first.extent); it != extents.end(); ++it) {
    const ExtentIndex& entries = it->second;
    JournalRecord record{.type = RecordType::checkpoint, .extent = it->first};
    entries.visit_entries(
        it->first == first.extent ? first.index : 0, [&](uint32_t index, IndexEntry entry) {
          if (is_pending_({record.extent, index})) return true;
          record.entries.push_back(JournalEntry::encode(index, entry));
          if (const std::optional<Version> slot_version = entries.find_slot_version(index)) {
            record.slot_versions.push_back({index, *slot_version});
          }
          return record.entries.size() + record.slot_versions.size() < kMaximumRecordEntries;
        });
    if (record.entries.empty()) continue;
    std::optional<PackedGroup> group = pack_group({record.extent, record.entries.front().index});
    if (!group) return record;
    return JournalRecord{
        .type = RecordType::checkpoint_group, .extent = record.extent, .group = std::move(group)};
  }
  return std::nullopt;
}

std::optional<JournalRecord> CheckpointBuilder::make_head_layer_record(BlockKey first) const {
  const LayerIndex& layers = index_.get_layers();
  std::optional<BlockKey> group = layers.find_next_group(first);
  if (!group) return std::nullopt;
  JournalRecord record{.type = RecordType::checkpoint_head_layers, .extent = group->extent};
  for (size_t size = 0; group && group->extent == record.extent && size < kHeadLayerRecordSize &&
                        record.head_layers.size() < kMaximumRecordEntries;
       group = layers.find_next_group({record.extent, group->index + EntryGroup::kSize})) {
    HeadLayerGroup::Layers heads = layers.get_head_layers(*group);
    for (BlockKey key = *group; Layer & layer : heads) {
      // The replay applies this record after the pending one.
      if (get_latest_chain_ && is_pending_(key)) layer = encode_head(get_latest_chain_(key)).layer;
      ++key.index;
    }
    record.head_layers.push_back(
        {group->index / EntryGroup::kSize, HeadLayerGroup(heads).get_bytes()});
    size += record.head_layers.back().bytes.size();
  }
  return record;
}

std::optional<CheckpointCursor> CheckpointBuilder::append_layer_records(BlockKey first) const {
  const LayerIndex& layers = index_.get_layers();
  std::optional<BlockKey> key = layers.find_next_retaining_block(first);
  if (!key) return std::nullopt;
  JournalRecord record{.type = RecordType::checkpoint_layers, .extent = key->extent};
  for (size_t count = 0; count < kMaximumLayerRecords && key && key->extent == record.extent;
       key = layers.find_next_retaining_block({record.extent, key->index + 1})) {
    // A pending record repeats only the head and the layers that it changes.
    const VersionChain chain = get_latest_chain_ ? get_latest_chain_(*key) : index_.get_chain(*key);
    record.layer_changes.push_back({.index = key->index});
    for (const StoredVersion& stored : get_retained_versions(chain)) {
      if (count > 0 && count % kMaximumLayerRecords == 0) {
        append_record_(record);
        record.layer_changes = {{.index = key->index}};
      }
      record.layer_changes.back().retained.push_back(LayerRecord::encode(stored));
      ++count;
    }
    const bool has_trim = !chain.empty() && chain.back().entry.is_trim_record();
    if (has_trim) record.layer_changes.back().head = encode_head(chain);
    if (has_trim || chain.size() < 2) ++count;
  }
  append_record_(record);
  return {{CheckpointStage::layers, {record.extent, record.layer_changes.back().index + 1}}};
}

std::optional<PackedGroup> CheckpointBuilder::pack_group(BlockKey first) const {
  std::optional<PackedGroup> group = index_.pack_group(first);
  if (!group || static_cast<uint32_t>(std::countr_zero(group->written_bits)) !=
                    first.index % EntryGroup::kSize) {
    return std::nullopt;
  }
  const ExtentIndex& entries = *index_.find_extent(first.extent);
  for (BlockKey key = first; key.index / EntryGroup::kSize == group->number; ++key.index) {
    if (is_pending_(key) || entries.find_slot_version(key.index)) return std::nullopt;
  }
  return group;
}

}  // namespace evac::store
