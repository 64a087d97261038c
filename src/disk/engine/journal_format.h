#pragma once

#include <optional>
#include <vector>

#include "disk/engine/block_index.h"

namespace evac::store {

enum class RecordType : uint8_t {
  /// Sets the `entries` of `extent`.
  put = 0,
  /// Sets those `entries` of `extent` that no earlier record has set. A checkpoint is taken from
  /// the
  /// durable index, which lags the put records that precede it in the queue.
  checkpoint = 1,
  /// Erases `extent` and sets `arm_sequence`.
  drop = 2,
  /// Adds `slots` to the armed set. Only releases 0.1 and 0.2 write it; see recover_state.
  arm = 3,
  disarm = 4,
  /// Sets `arm_sequence`.
  arm_sequence = 5,
  /// This half of the journal now holds the whole state.
  checkpoint_end = 6,
  /// A `chunk` of a key-value record. The last chunk sets the record.
  value = 7,
  /// The same within a checkpoint.
  checkpoint_value = 8,
  /// Erases the key-value record `chunk.key`.
  erase_value = 9,
  /// Raises the version floors of extents of `extent.volume`. The index of each of the `entries` is
  /// that of an extent.
  floor = 10,
  /// The same within a checkpoint.
  checkpoint_floor = 11,
  /// Like `checkpoint_group`, with fields of whole bytes and no table. It is no longer written.
  checkpoint_byte_group = 12,
  /// Like `checkpoint` for a `group` of `extent`, in the form that it has in memory.
  checkpoint_group = 13,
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

/// These limits keep a record below 512 bytes, which bounds the unused end of a page.
inline constexpr size_t kMaximumRecordEntries = 16;
inline constexpr size_t kMaximumRecordSlots = 64;
inline constexpr size_t kMaximumChunkSize = 320;

struct ValueChunk {
  /// Only in the first chunk.
  std::string key;
  /// The position of `bytes` in the value.
  uint64_t offset = 0;
  bool is_last = true;
  std::string bytes;
};

struct JournalRecord {
  static constexpr size_t kPositionalFieldCount = 5;

  RecordType type = RecordType::put;
  ExtentId extent;
  std::vector<JournalEntry> entries;
  std::vector<uint32_t> slots;
  uint64_t arm_sequence = 0;
  std::optional<ValueChunk> chunk;
  std::optional<PackedGroup> group;
};

struct JournalPageHeader {
  static constexpr size_t kPositionalFieldCount = 5;

  /// Counts all pages since the disk was formatted.
  uint64_t sequence = 0;
  /// The sequence of the first page of this write. All pages below it were durable.
  uint64_t commit_sequence = 0;
  /// Chains the pages, so that a leftover of a torn write never continues the journal.
  uint32_t previous_checksum = 0;
  /// Random for each start, so that a rewritten page has a new checksum.
  uint64_t session_id = 0;
  Revision map_revision = Revision::none;
  /// The position within the half. Format 1 does not store it.
  uint32_t page_index = 0;
  /// The commit has written an end marker after its last page, unless that is the last of the half.
  bool has_end_marker = false;
};

struct JournalHalf {
  uint32_t index = 0;
  /// The half began in format 1, so the two copies of each page are adjacent.
  bool is_paired = false;
};

/// The position at which a checkpoint continues. It has the key-value records, then the floors,
/// then the blocks.
struct CheckpointCursor {
  /// Empty once all key-value records are written.
  std::optional<std::string> record_key = "";
  /// Empty once all floors are written.
  std::optional<ExtentId> floor_extent = ExtentId{};
  BlockKey block;
};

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
