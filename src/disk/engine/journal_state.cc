#include "disk/engine/journal_state.h"

namespace evac::store {
namespace {

bool is_valid_entry(const Layout& layout, uint64_t index, IndexEntry entry) {
  // Zeros at version 0 revert a block to a hole.
  return index < kMaximumExtentBlocks && (entry.version != Version{} || !entry.has_data()) &&
         (!entry.has_slot() || entry.slot < layout.slot_count);
}

bool is_valid_layer_record(const Layout& layout, uint32_t index, const LayerRecord& record) {
  const IndexEntry entry = record.decode().entry;
  return is_valid_entry(layout, index, entry) && record.layer != kHeadLimit &&
         (entry.version != Version{} || record.layer == Layer::base) &&
         (!record.slot_version || entry.has_slot());
}

std::unexpected<Error> make_newer_record_error(const JournalRecord& record) {
  return make_error(
      ErrorCode::invalid_argument,
      "the journal has a record of type={} and layer={}, which only a newer program reads",
      std::to_underlying(record.type), record.layer);
}

}  // namespace

Result<void> RecordReplay::apply_record(const JournalRecord& record) {
  if (record.layer != 0) return make_newer_record_error(record);
  if (record.type != RecordType::put) apply_deferred_puts();
  bool is_valid = true;
  switch (record.type) {
    case RecordType::put:
    case RecordType::checkpoint:
      is_valid = apply_entries(record);
      break;
    case RecordType::checkpoint_group:
      is_valid = apply_group(record);
      break;
    case RecordType::trim_range:
    case RecordType::checkpoint_trim_range:
      is_valid = apply_trim_ranges(record);
      break;
    case RecordType::layer_change:
    case RecordType::checkpoint_layers:
      is_valid = apply_layer_changes(record);
      break;
    case RecordType::checkpoint_head_layers:
      is_valid = apply_head_layers(record);
      break;
    case RecordType::floor:
    case RecordType::checkpoint_floor:
      for (const JournalEntry& entry : record.entries) {
        state_.index.raise_floor({record.extent.volume, entry.index}, entry.version);
      }
      break;
    case RecordType::join:
    case RecordType::checkpoint_join:
      for (const JournalJoin& stored : record.joins) {
        state_.index.set_join({record.extent.volume, stored.extent_index}, stored.join);
      }
      break;
    case RecordType::drop:
      state_.index.erase_extent(record.extent);
      [[fallthrough]];
    case RecordType::cancellation:
      state_.log.cancel_frames(record.extent, record.frame_number);
      break;
    case RecordType::log_position:
      is_valid = record.log_position.has_value();
      if (is_valid) state_.log.set_position(*record.log_position);
      break;
    case RecordType::value:
    case RecordType::checkpoint_value:
    case RecordType::erase_value:
      is_valid = apply_chunk(record);
      break;
    case RecordType::checkpoint_end:
      state_.tail.checkpoint_cursor.reset();
      state_.tail.checkpoint_page_count = state_.tail.page_index + 1;
      break;
    default:
      return make_newer_record_error(record);
  }
  if (!is_valid) {
    return make_error(ErrorCode::corrupt, "a journal record is invalid: disk_uuid={} type={}",
                      layout_.uuid, std::to_underlying(record.type));
  }
  if (auto cursor = get_cursor_after_record(record)) {
    state_.tail.checkpoint_cursor = std::move(cursor);
  }
  return {};
}

void RecordReplay::apply_deferred_puts() {
  state_.index.set_entries(deferred_puts_);
  deferred_puts_.clear();
}

bool RecordReplay::apply_entries(const JournalRecord& record) {
  for (const JournalEntry& stored : record.entries) {
    const BlockKey key{record.extent, stored.index};
    if (!is_valid_entry(layout_, key.index, stored.decode())) return false;
    if (record.type == RecordType::put) {
      deferred_puts_.emplace_back(key, stored.decode());
    } else if (!state_.index.has_own_entry(key)) {
      state_.index.set_entry(key, stored.decode());
    }
  }
  if (!record.slot_versions.empty()) apply_deferred_puts();
  return std::ranges::all_of(record.slot_versions, [&](const SlotVersion& stored) {
    const BlockKey key{record.extent, stored.index};
    if (!state_.index.get_entry(key).has_slot()) return false;
    state_.index.set_slot_version(key, stored.version);
    return true;
  });
}

bool RecordReplay::apply_group(const JournalRecord& record) {
  if (!record.group) return false;
  const uint32_t number = record.group->number;
  // After the older half, this holds for every group.
  if (state_.index.has_entries(record.extent, number, record.group->written_bits)) return true;
  std::optional<EntryGroup> group = EntryGroup::unpack_group(*record.group);
  return group &&
         uint64_t{number} * EntryGroup::kSize + std::bit_width(group->get_written_bits()) <=
             kMaximumExtentBlocks &&
         state_.index.merge_group(record.extent, number, *std::move(group), layout_.slot_count);
}

bool RecordReplay::apply_trim_ranges(const JournalRecord& record) {
  return std::ranges::all_of(record.trim_ranges, [&](const TrimRange& range) {
    if (range.first_index >= range.end_index || range.end_index > kMaximumExtentBlocks) {
      return false;
    }
    state_.index.set_trim_range(record.extent, range);
    return true;
  });
}

bool RecordReplay::apply_layer_changes(const JournalRecord& record) {
  return std::ranges::all_of(record.layer_changes, [&](const LayerChange& change) {
    const auto is_valid = std::bind_front(is_valid_layer_record, std::cref(layout_), change.index);
    if (!std::ranges::all_of(change.retained, is_valid) ||
        (change.head && !is_valid(*change.head))) {
      return false;
    }
    state_.index.apply_layer_changes(record.extent, {&change, 1});
    return true;
  });
}

bool RecordReplay::apply_head_layers(const JournalRecord& record) {
  return std::ranges::all_of(record.head_layers, [&](const PackedLayers& packed) {
    const auto layers = HeadLayerGroup::unpack_layers(packed.bytes);
    if (!layers || packed.number >= kMaximumExtentBlocks / EntryGroup::kSize) return false;
    state_.index.merge_head_layers({record.extent, packed.number * EntryGroup::kSize}, *layers);
    return true;
  });
}

bool RecordReplay::apply_chunk(const JournalRecord& record) {
  if (!record.chunk) return false;
  const ValueChunk& chunk = *record.chunk;
  if (record.type == RecordType::erase_value) {
    state_.records.erase(chunk.key);
    return true;
  }
  std::optional<ValueChunk>& value = state_.partial_value;
  if (chunk.offset == 0) {
    value = chunk;
  } else if (value && value->bytes.size() == chunk.offset) {
    value->bytes += chunk.bytes;
  } else {
    return true;  // The value began in the older half, and the checkpoint repeats it.
  }
  if (!chunk.is_last) return true;
  if (record.type == RecordType::checkpoint_value) {
    state_.tail.checkpoint_cursor = get_cursor_after_value(value->key);
  }
  state_.records.insert_or_assign(std::move(value->key), std::move(value->bytes));
  value.reset();
  return true;
}

}  // namespace evac::store
