#pragma once

#include <optional>
#include <vector>

#include "disk/engine/block_index.h"

namespace evac::store {

/// The numbers 3 to 5 and 12 belong to older formats.
enum class RecordType : uint8_t {
  /// Sets the `entries` of `extent`, with their `slot_versions`.
  put = 0,
  /// The same within a checkpoint, for the blocks that no earlier record has set.
  checkpoint = 1,
  /// Erases `extent`, with its floor and its join, and cancels its frames below `frame_number`.
  drop = 2,
  /// This half of the journal now holds the whole state.
  checkpoint_end = 6,
  /// A `chunk` of a key-value record. The last chunk sets the record.
  value = 7,
  checkpoint_value = 8,
  /// Erases the key-value record `chunk.key`.
  erase_value = 9,
  /// Raises the version floors of extents of `extent.volume`. The index of each of the `entries` is
  /// that of an extent.
  floor = 10,
  checkpoint_floor = 11,
  /// Like `checkpoint` for a `group` of `extent`, in the form that it has in memory.
  checkpoint_group = 13,
  /// Sets the `joins` to which the records of extents of `extent.volume` belong.
  join = 14,
  checkpoint_join = 15,
  /// Replaces the records of the blocks in the `trim_ranges` of `extent`.
  trim_range = 16,
  checkpoint_trim_range = 17,
  /// Sets `log_position`. The end of a checkpoint repeats it.
  log_position = 18,
  /// Cancels frames like a `drop`. The end of a checkpoint repeats the cancellations of both.
  cancellation = 19,
  /// Applies the `layer_changes` to blocks of `extent`.
  layer_change = 20,
  checkpoint_layers = 21,
  /// Sets the `head_layers` of the blocks of `extent` that have an entry.
  checkpoint_head_layers = 22,
};

/// A reader skips the records of this type and above. It refuses a disk that has a lower type that
/// it does not know.
inline constexpr uint8_t kFirstOptionalRecordType = 128;

struct JournalEntry {
  static JournalEntry encode(uint32_t index, IndexEntry entry) {
    return {index, entry.version, entry.slot - kLostSlot};
  }
  IndexEntry decode() const { return {version, slot_code + kLostSlot}; }

  uint32_t index = 0;
  Version version;
  /// 0 for kLostSlot, 1 for kZeroSlot, otherwise the slot plus 2.
  uint32_t slot_code = 0;
};

/// The version in the header of a block's slot, where its entry has a higher one.
struct SlotVersion {
  uint32_t index = 0;
  Version version;
};

struct JournalJoin {
  uint32_t extent_index = 0;
  ReplicaJoin join;
};

/// The disk logs its writes as `stream` in the ring of the disk `host`.
struct LogBinding {
  Uuid host;
  uint64_t stream = 0;
  /// The journal reflects the stream's frames below this number. With only the position of the
  /// disk, two full rings could each wait for a frame that is queued at the other.
  uint64_t first_frame = 0;
};

struct LogPosition {
  std::vector<LogBinding> bindings;
  /// The journal reflects every frame below this number.
  uint64_t first_frame = 0;
};

/// The frames of the write log that an opening replays.
struct LogState {
  /// Cancels the frames of missing rings, whose numbers are unknown. It ends with the last binding,
  /// and the disk logs nothing until then.
  static constexpr uint64_t kAllFrames = UINT64_MAX;

  void set_position(LogPosition new_position);
  void cancel_frames(ExtentId extent, uint64_t end_number);
  bool is_replayed(ExtentId extent, uint64_t frame_number) const;
  /// Returns a frame number from which every frame is replayed.
  uint64_t get_end_number() const;

  LogPosition position;
  /// By extent, the number below which its frames are not replayed.
  std::map<ExtentId, uint64_t> cancellations;
};

/// These limits keep a record at about 512 bytes, which bounds the unused end of a page.
inline constexpr size_t kMaximumRecordEntries = 16;
inline constexpr size_t kMaximumChunkSize = 320;
/// The changes, and the retained records, of one journal record. A LayerRecord takes up to twice
/// the bytes of a JournalEntry.
inline constexpr size_t kMaximumLayerRecords = kMaximumRecordEntries / 2;
/// A record of head layers ends with the group that reaches this size.
inline constexpr size_t kHeadLayerRecordSize = 200;
/// Also keeps a CommitPosition within a RuntimeFile.
inline constexpr size_t kMaximumBindingCount = 6;

struct ValueChunk {
  /// Only in the first chunk.
  std::string key;
  /// The position of `bytes` in the value.
  uint64_t offset = 0;
  bool is_last = true;
  std::string bytes;
};

struct JournalRecord {
  static constexpr size_t kPositionalFieldCount = 4;

  RecordType type = RecordType::put;
  ExtentId extent;
  /// Always 0. A LayerChange has the layers.
  uint64_t layer = 0;
  std::vector<JournalEntry> entries;
  std::optional<ValueChunk> chunk;
  std::optional<PackedGroup> group;
  std::vector<SlotVersion> slot_versions;
  std::vector<TrimRange> trim_ranges;
  std::vector<JournalJoin> joins;
  std::optional<LogPosition> log_position;
  uint64_t frame_number = 0;
  std::vector<LayerChange> layer_changes;
  std::vector<PackedLayers> head_layers;
};

struct JournalPageHeader {
  static constexpr size_t kPositionalFieldCount = 6;

  /// Counts all pages since the disk was formatted.
  uint64_t sequence = 0;
  /// The sequence of the first page of this write. All pages below it were durable.
  uint64_t commit_sequence = 0;
  /// Chains the pages, so that a leftover of a torn write never continues the journal.
  uint32_t previous_checksum = 0;
  /// Random for each start, so that a rewritten page has a new checksum.
  uint64_t session_id = 0;
  Revision map_revision = Revision::none;
  /// The position within the half.
  uint32_t page_index = 0;
};

struct JournalHalf {
  uint32_t index = 0;
};

/// The parts of a checkpoint, in their order.
enum class CheckpointStage : uint8_t {
  values,
  joins,
  floors,
  trim_ranges,
  blocks,
  head_layers,
  layers
};

/// The position at which a checkpoint continues.
struct CheckpointCursor {
  CheckpointStage stage = CheckpointStage::values;
  /// The position in the later stages. Those of joins and floors use only its extent.
  BlockKey block;
  /// The position in CheckpointStage::values.
  std::string record_key;
};

CheckpointCursor get_cursor_after_value(const std::string& key);
/// Returns nothing unless `record` is one of a checkpoint's index records.
std::optional<CheckpointCursor> get_cursor_after_record(const JournalRecord& record);

/// The right bytes for a damaged or missing copy of a page.
struct PageRepair {
  uint64_t offset = 0;
  Buffer page;
};

/// The position of the next page, and what it must continue.
struct JournalTail {
  void start_other_half() {
    older_half = std::exchange(half, {half.index ^ 1U});
    older_end_index = page_index;
    page_index = 0;
    checkpoint_cursor = CheckpointCursor{};
  }

  JournalHalf half;
  uint32_t page_index = 0;
  uint64_t sequence = 0;
  uint32_t previous_checksum = 0;
  /// Of the last page that was replayed.
  uint64_t replayed_session_id = 0;
  Revision map_revision = Revision::none;
  /// Set while the checkpoint of this half is incomplete.
  std::optional<CheckpointCursor> checkpoint_cursor;
  /// The pages of this half up to the end of its checkpoint.
  uint32_t checkpoint_page_count = 0;
  /// Set until the first page of the other half is erased.
  std::optional<JournalHalf> older_half;
  /// The position of the end marker in `older_half`, until it is erased.
  std::optional<uint32_t> older_end_index;
  std::vector<PageRepair> repairs;
};

}  // namespace evac::store
