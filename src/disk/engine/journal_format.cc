#include "disk/engine/journal_format.h"

namespace evac::store {

CheckpointCursor get_cursor_after_value(const std::string& key) {
  return {.stage = CheckpointStage::values, .record_key = key + '\0'};
}

std::optional<CheckpointCursor> get_cursor_after_record(const JournalRecord& record) {
  const RecordType type = record.type;
  const VolumeId volume = record.extent.volume;
  if (type == RecordType::checkpoint_join && !record.joins.empty()) {
    return {{CheckpointStage::joins, {{volume, record.joins.back().extent_index + 1}}}};
  }
  if (type == RecordType::checkpoint_floor && !record.entries.empty()) {
    return {{CheckpointStage::floors, {{volume, record.entries.back().index + 1}}}};
  }
  if (type == RecordType::checkpoint_trim_range && !record.trim_ranges.empty()) {
    return {{CheckpointStage::trim_ranges, {record.extent, record.trim_ranges.back().end_index}}};
  }
  if (type == RecordType::checkpoint && !record.entries.empty()) {
    return {{CheckpointStage::blocks, {record.extent, record.entries.back().index + 1}}};
  }
  if (type == RecordType::checkpoint_group && record.group) {
    return {
        {CheckpointStage::blocks, {record.extent, (record.group->number + 1) * EntryGroup::kSize}}};
  }
  return std::nullopt;
}

}  // namespace evac::store
