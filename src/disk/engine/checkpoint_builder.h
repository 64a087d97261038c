#pragma once

#include <functional>

#include "disk/engine/journal_format.h"
#include "disk/engine/record_store.h"

namespace evac::store {

using RecordSink = std::function<void(const JournalRecord&)>;

/// Passes the chunks of a key-value record to `append_record`.
void append_value(const RecordSink& append_record, RecordType type, const std::string& key,
                  std::string_view value);

/// Converts the state of a disk to the records of a checkpoint, a few at a time. The state may
/// change between the calls.
class CheckpointBuilder {
 public:
  /// `is_pending` selects the blocks with an appended record that `index` does not reflect yet.
  /// They are omitted, because replay would apply their outdated entries after that record.
  /// `get_latest_chain` includes those records. Without it, no block with layers may be pending.
  CheckpointBuilder(const BlockIndex& index, const RecordStore::Records& records,
                    RecordSink append_record, std::function<bool(BlockKey)> is_pending,
                    std::function<VersionChain(BlockKey)> get_latest_chain = {})
      : index_(index),
        records_(records),
        append_record_(std::move(append_record)),
        is_pending_(std::move(is_pending)),
        get_latest_chain_(std::move(get_latest_chain)) {}

  /// Appends at most one index record, one key-value record or the layers of a few blocks, and
  /// returns the cursor after them.
  /// Returns nothing at the end of the checkpoint.
  std::optional<CheckpointCursor> append_next_record(const CheckpointCursor& cursor) const;

 private:
  /// Each of these returns nothing at the end of its stage.
  std::optional<JournalRecord> make_join_record(ExtentId first_extent) const;
  std::optional<JournalRecord> make_floor_record(ExtentId first_extent) const;
  std::optional<JournalRecord> make_trim_range_record(BlockKey first) const;
  std::optional<JournalRecord> make_block_record(BlockKey first) const;
  std::optional<JournalRecord> make_head_layer_record(BlockKey first) const;
  std::optional<JournalRecord> make_index_record(const CheckpointCursor& cursor) const;
  std::optional<CheckpointCursor> append_layer_records(BlockKey first) const;
  /// Returns the group that starts at `first`, if a packed record can and should hold it.
  std::optional<PackedGroup> pack_group(BlockKey first) const;

  const BlockIndex& index_;
  const RecordStore::Records& records_;
  RecordSink append_record_;
  std::function<bool(BlockKey)> is_pending_;
  std::function<VersionChain(BlockKey)> get_latest_chain_;
};

}  // namespace evac::store
