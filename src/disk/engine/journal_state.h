#pragma once

#include "disk/engine/journal_page.h"

namespace evac::store {

/// The state that the journal of a disk describes.
struct JournalState {
  BlockIndex index;
  RecordStore::Records records;
  /// The chunks read so far of a value that has more.
  std::optional<ValueChunk> partial_value;
  JournalTail tail;
  LogState log;
};

/// Applies the records of one page to a JournalState.
class RecordReplay {
 public:
  RecordReplay(JournalState& state, const Layout& layout) : state_(state), layout_(layout) {}

  /// Fails with ErrorCode::corrupt if `record` contradicts the layout, and with
  /// ErrorCode::invalid_argument if a newer program wrote it.
  Result<void> apply_record(const JournalRecord& record);
  /// Consecutive put records are applied together, so that their cache misses overlap. Call this
  /// after the last record.
  void apply_deferred_puts();

 private:
  /// These return false if the record is invalid.
  bool apply_entries(const JournalRecord& record);
  bool apply_group(const JournalRecord& record);
  bool apply_trim_ranges(const JournalRecord& record);
  bool apply_layer_changes(const JournalRecord& record);
  bool apply_head_layers(const JournalRecord& record);
  bool apply_chunk(const JournalRecord& record);

  JournalState& state_;
  const Layout& layout_;
  std::vector<std::pair<BlockKey, IndexEntry>> deferred_puts_;
};

}  // namespace evac::store
