#include "disk/engine/journal_state.h"

namespace evac::store {
namespace {

std::unexpected<Error> make_record_error(const Layout& layout, const JournalRecord& record) {
  return make_error(ErrorCode::corrupt, "a journal record is invalid: disk_uuid={} type={}",
                    layout.uuid, std::to_underlying(record.type));
}

bool is_valid_entry(const Layout& layout, uint64_t index, IndexEntry entry) {
  // Zeros at version 0 revert a block to a hole.
  return index < layout.extent_blocks && (entry.version != Version{} || !entry.has_data()) &&
         (!entry.has_slot() || entry.slot < layout.slot_count);
}

Result<void> apply_group(JournalState& state, const Layout& layout, const JournalRecord& record) {
  if (!record.group) return make_record_error(layout, record);
  const uint64_t start = uint64_t{record.group->number} * EntryGroup::kSize;
  state.tail.checkpoint_cursor = {
      {}, {}, {record.extent, static_cast<uint32_t>(start + EntryGroup::kSize)}};
  // After the older half, this holds for every group.
  if (state.index.has_entries(record.extent, record.group->number, record.group->written_bits)) {
    return {};
  }
  std::optional<EntryGroup> group =
      EntryGroup::unpack_group(*record.group, record.type == RecordType::checkpoint_byte_group);
  if (!group || start + std::bit_width(group->get_written_bits()) > layout.extent_blocks ||
      !state.index.merge_group(record.extent, record.group->number, *std::move(group),
                               layout.slot_count)) {
    return make_record_error(layout, record);
  }
  return {};
}

using Puts = std::vector<std::pair<BlockKey, IndexEntry>>;

/// Consecutive put records are applied together, so that their cache misses overlap.
Result<void> collect_puts(const Layout& layout, const JournalRecord& record, Puts& puts) {
  for (const JournalEntry& stored : record.entries) {
    if (!is_valid_entry(layout, stored.index, stored.decode()))
      return make_record_error(layout, record);
    puts.emplace_back(BlockKey{record.extent, stored.index}, stored.decode());
  }
  return {};
}

Result<void> apply_checkpoint_entries(JournalState& state, const Layout& layout,
                                      const JournalRecord& record) {
  Puts puts;
  EVAC_TRY(collect_puts(layout, record, puts));
  for (const auto& [key, entry] : puts) {
    if (!state.index.has_entries(key.extent, key.index / EntryGroup::kSize,
                                 uint64_t{1} << key.index % EntryGroup::kSize)) {
      state.index.set_entry(key, entry);
    }
    state.tail.checkpoint_cursor = {{}, {}, {key.extent, key.index + 1}};
  }
  return {};
}

void apply_floors(JournalState& state, const JournalRecord& record) {
  for (const JournalEntry& entry : record.entries) {
    state.index.raise_floor({record.extent.volume, entry.index}, entry.version);
    if (record.type == RecordType::checkpoint_floor) {
      state.tail.checkpoint_cursor = {{}, ExtentId{record.extent.volume, entry.index + 1}};
    }
  }
}

void apply_chunk(JournalState& state, RecordType type, const ValueChunk& chunk) {
  std::optional<ValueChunk>& value = state.partial_value;
  if (chunk.offset == 0) {
    value = chunk;
  } else if (value && value->bytes.size() == chunk.offset) {
    value->bytes += chunk.bytes;
  } else {
    return;  // The value began in the older half, and the checkpoint repeats it.
  }
  if (!chunk.is_last) return;
  if (type == RecordType::checkpoint_value) {
    state.tail.checkpoint_cursor = CheckpointCursor{value->key + '\0'};
  }
  state.records.insert_or_assign(std::move(value->key), std::move(value->bytes));
  value.reset();
}

Result<void> apply_record(JournalState& state, const Layout& layout, const JournalRecord& record) {
  switch (record.type) {
    case RecordType::put:
      return {};  // See collect_puts.
    case RecordType::checkpoint:
      return apply_checkpoint_entries(state, layout, record);
    case RecordType::checkpoint_byte_group:
    case RecordType::checkpoint_group:
      return apply_group(state, layout, record);
    case RecordType::drop:
      state.index.erase_extent(record.extent);
      [[fallthrough]];
    case RecordType::arm_sequence:
      state.arm_sequence = record.arm_sequence;
      return {};
    case RecordType::arm:
      for (const uint32_t slot : record.slots) {
        if (slot >= layout.slot_count) return make_record_error(layout, record);
        state.armed_slots.insert(slot);
      }
      return {};
    case RecordType::disarm:
      for (const uint32_t slot : record.slots) state.armed_slots.erase(slot);
      return {};
    case RecordType::checkpoint_end:
      state.tail.checkpoint_cursor.reset();
      state.tail.checkpoint_page_count = state.tail.page_index + 1;
      return {};
    case RecordType::value:
    case RecordType::checkpoint_value:
      if (!record.chunk) return make_record_error(layout, record);
      apply_chunk(state, record.type, *record.chunk);
      return {};
    case RecordType::floor:
    case RecordType::checkpoint_floor:
      apply_floors(state, record);
      return {};
    case RecordType::erase_value:
      if (!record.chunk) return make_record_error(layout, record);
      state.records.erase(record.chunk->key);
      return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the journal has a record of type={}, which only a newer program reads",
                    std::to_underlying(record.type));
}

}  // namespace

std::vector<uint32_t> JournalState::list_armed_slots() const {
  std::vector<uint32_t> slots(armed_slots.begin(), armed_slots.end());
  std::ranges::sort(slots);
  return slots;
}

Result<void> JournalState::apply_records(const Layout& layout, const StoredPage& page) {
  Puts puts;
  EVAC_TRY(page.visit_records([&](const JournalRecord& record) {
    if (record.type == RecordType::put) return collect_puts(layout, record, puts);
    if (record.type != RecordType::arm && record.type != RecordType::disarm) {
      index.set_entries(puts);
      puts.clear();
    }
    return apply_record(*this, layout, record);
  }));
  index.set_entries(puts);
  return {};
}

}  // namespace evac::store
