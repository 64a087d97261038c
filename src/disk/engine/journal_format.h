#pragma once

#include <optional>
#include <vector>

#include "disk/engine/block_index.h"

namespace evac::store {

enum class RecordType : uint8_t {
  /// Sets the `entries` of `extent`.
  put = 0,
  /// Sets those `entries` of `extent` that no earlier record has set. A snapshot is taken from the
  /// durable index, which lags the put records that precede it in the queue.
  snapshot = 1,
  /// Erases `extent` and sets `arm_generation`.
  drop = 2,
  /// Adds `slots` to the armed set.
  arm = 3,
  disarm = 4,
  /// Sets `arm_generation`.
  generation = 5,
  /// This half of the journal now holds the whole state.
  snapshot_end = 6,
};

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

/// Both limits keep a record below 512 bytes, which bounds the unused end of a page.
inline constexpr size_t kMaximumRecordEntries = 16;
inline constexpr size_t kMaximumRecordSlots = 64;

struct JournalRecord {
  RecordType type = RecordType::put;
  ExtentId extent;
  std::vector<JournalEntry> entries;
  std::vector<uint32_t> slots;
  uint64_t arm_generation = 0;
};

struct JournalPageHeader {
  /// Counts all pages since the disk was formatted.
  uint64_t sequence = 0;
  /// The sequence of the first page of this write. All pages below it were durable.
  uint64_t commit_sequence = 0;
  /// Chains the pages, so that a leftover of a torn write never continues the journal.
  uint32_t previous_checksum = 0;
  /// Random for each start, so that a rewritten page has a new checksum.
  uint64_t session_id = 0;
  Revision map_revision = Revision::none;
};

struct JournalPage {
  JournalPageHeader header;
  std::vector<JournalRecord> records;
};

/// The position of the next page, and what it must continue.
struct JournalTail {
  uint32_t half = 0;
  uint32_t page_index = 0;
  uint64_t sequence = 0;
  uint32_t previous_checksum = 0;
  Revision map_revision = Revision::none;
  /// The block at which the incomplete snapshot of this half continues.
  std::optional<BlockKey> snapshot_cursor;
};

}  // namespace evac::store
