#include "disk/engine/journal_format.h"

namespace evac::store {

void LogState::set_position(LogPosition new_position) {
  position = std::move(new_position);
  std::erase_if(cancellations, [&](const auto& element) {
    return position.bindings.empty() || element.second <= position.first_frame;
  });
}

void LogState::cancel_frames(ExtentId extent, uint64_t end_number) {
  if (end_number > position.first_frame) cancellations[extent] = end_number;
}

bool LogState::is_replayed(ExtentId extent, uint64_t frame_number) const {
  const auto cancellation = cancellations.find(extent);
  return frame_number >=
         (cancellation != cancellations.end() ? cancellation->second : position.first_frame);
}

uint64_t LogState::get_end_number() const {
  uint64_t number = position.first_frame;
  for (const auto& [extent, end_number] : cancellations) {
    if (end_number != kAllFrames) number = std::max(number, end_number);
  }
  return number;
}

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
  if (type == RecordType::checkpoint_layers && !record.layer_changes.empty()) {
    // The block can continue in the next record, and its repetition changes nothing.
    return {{CheckpointStage::layers, {record.extent, record.layer_changes.back().index}}};
  }
  if (type == RecordType::checkpoint_head_layers && !record.head_layers.empty()) {
    return {{CheckpointStage::head_layers,
             {record.extent, (record.head_layers.back().number + 1) * EntryGroup::kSize}}};
  }
  return std::nullopt;
}

}  // namespace evac::store
