#include "disk/engine/journal_state.h"

namespace evac::store {
namespace {

std::unexpected<Error> make_record_error(const Layout& layout, const JournalRecord& record) {
  return make_error(ErrorCode::corrupt, "a journal record is invalid: disk_uuid={} type={}",
                    layout.uuid, std::to_underlying(record.type));
}

bool is_valid_entry(const Layout& layout, uint64_t index, IndexEntry entry) {
  return index < layout.extent_blocks && entry.version != Version{} &&
         (!entry.has_slot() || entry.slot < layout.slot_count);
}

Result<void> apply_group(JournalState& state, const Layout& layout, const JournalRecord& record) {
  if (!record.group) return make_record_error(layout, record);
  const uint64_t start = uint64_t{record.group->number} * EntryGroup::kSize;
  state.tail.snapshot_cursor = {
      {}, {}, {record.extent, static_cast<uint32_t>(start + EntryGroup::kSize)}};
  // After the older half, this holds for every group.
  if (state.index.has_entries(record.extent, record.group->number, record.group->written_bits)) {
    return {};
  }
  std::optional<EntryGroup> group =
      EntryGroup::unpack_group(*record.group, record.type == RecordType::snapshot_byte_group);
  if (!group || !group->visit_entries(0, [&](uint32_t offset, IndexEntry entry) {
        return is_valid_entry(layout, start + offset, entry);
      })) {
    return make_record_error(layout, record);
  }
  state.index.merge_group(record.extent, record.group->number, *std::move(group));
  return {};
}

Result<void> apply_entries(JournalState& state, const Layout& layout, const JournalRecord& record) {
  for (const JournalEntry& stored : record.entries) {
    const BlockKey key{record.extent, stored.index};
    const IndexEntry entry = stored.decode();
    if (!is_valid_entry(layout, key.index, entry)) return make_record_error(layout, record);
    if (record.type == RecordType::put ||
        !state.index.has_entries(key.extent, key.index / EntryGroup::kSize,
                                 uint64_t{1} << key.index % EntryGroup::kSize)) {
      state.index.set_entry(key, entry);
    }
  }
  if (record.type == RecordType::snapshot && !record.entries.empty()) {
    state.tail.snapshot_cursor = {{}, {}, {record.extent, record.entries.back().index + 1}};
  }
  return {};
}

void apply_floors(JournalState& state, const JournalRecord& record) {
  for (const JournalEntry& entry : record.entries) {
    state.index.raise_floor({record.extent.volume, entry.index}, entry.version);
    if (record.type == RecordType::snapshot_floor) {
      state.tail.snapshot_cursor = {{}, ExtentId{record.extent.volume, entry.index + 1}};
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
    return;  // The value began in the older half, and the snapshot repeats it.
  }
  if (!chunk.is_last) return;
  if (type == RecordType::snapshot_value) {
    state.tail.snapshot_cursor = SnapshotCursor{value->key + '\0'};
  }
  state.records.insert_or_assign(std::move(value->key), std::move(value->bytes));
  value.reset();
}

}  // namespace

std::vector<uint32_t> JournalState::list_armed_slots() const {
  std::vector<uint32_t> slots(armed_slots.begin(), armed_slots.end());
  std::ranges::sort(slots);
  return slots;
}

Result<void> JournalState::apply_record(const Layout& layout, const JournalRecord& record) {
  switch (record.type) {
    case RecordType::put:
    case RecordType::snapshot:
      return apply_entries(*this, layout, record);
    case RecordType::snapshot_byte_group:
    case RecordType::snapshot_group:
      return apply_group(*this, layout, record);
    case RecordType::drop:
      index.erase_extent(record.extent);
      [[fallthrough]];
    case RecordType::generation:
      arm_generation = record.arm_generation;
      return {};
    case RecordType::arm:
      for (const uint32_t slot : record.slots) {
        if (slot >= layout.slot_count) return make_record_error(layout, record);
        armed_slots.insert(slot);
      }
      return {};
    case RecordType::disarm:
      for (const uint32_t slot : record.slots) armed_slots.erase(slot);
      return {};
    case RecordType::snapshot_end:
      tail.snapshot_cursor.reset();
      tail.snapshot_page_count = tail.page_index + 1;
      return {};
    case RecordType::value:
    case RecordType::snapshot_value:
      if (!record.chunk) return make_record_error(layout, record);
      apply_chunk(*this, record.type, *record.chunk);
      return {};
    case RecordType::floor:
    case RecordType::snapshot_floor:
      apply_floors(*this, record);
      return {};
    case RecordType::erase_value:
      if (!record.chunk) return make_record_error(layout, record);
      records.erase(record.chunk->key);
      return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the journal has a record of type={}, which only a newer program reads",
                    std::to_underlying(record.type));
}

}  // namespace evac::store
