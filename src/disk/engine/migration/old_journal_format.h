#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "disk/engine/journal_page.h"

/// The journal of disk formats 1 to 3.
namespace evac::store {

inline constexpr uint32_t kFirstFormatVersion = 1;

/// "evacJRNL", of format 1: an OldPageHeader and a vector of OldRecord, without tagged fields. The
/// two copies of each page are adjacent in a half that starts with such a page.
inline constexpr PageType kFormat1JournalPage{0x4c4e524a63617665};
/// "evacJRN2", of formats 2 and 3: an OldPageHeader and records, each with a length prefix.
inline constexpr PageType kFormat2JournalPage{0x324e524a63617665};

// The record types that format 4 does not have. The others have kept their numbers.
/// Adds `slots` to the armed set.
inline constexpr RecordType kArmRecord{3};
inline constexpr RecordType kDisarmRecord{4};
/// Sets `arm_sequence`, as RecordType::drop does too.
inline constexpr RecordType kArmSequenceRecord{5};
/// Like RecordType::checkpoint_group, with field widths in bytes and no table.
inline constexpr RecordType kByteGroupRecord{12};

struct OldPageHeader {
  static constexpr size_t kPositionalFieldCount = 5;

  uint64_t sequence = 0;
  uint64_t commit_sequence = 0;
  uint32_t previous_checksum = 0;
  uint64_t session_id = 0;
  Revision map_revision = Revision::none;
  /// Format 1 does not store it.
  uint32_t page_index = 0;
  /// Only release 0.3 writes end markers.
  bool has_end_marker = false;
};

struct OldRecord {
  static constexpr size_t kPositionalFieldCount = 5;

  RecordType type = RecordType::put;
  ExtentId extent;
  std::vector<JournalEntry> entries;
  std::vector<uint32_t> slots;
  uint64_t arm_sequence = 0;
  std::optional<ValueChunk> chunk;
  std::optional<PackedGroup> group;
};

/// The slots in which releases 0.1 and 0.2 acknowledge writes before their journal records.
struct ArmedSlots {
  boost::unordered_flat_set<uint32_t> slots;
  /// The header of such a write has this SlotHeader::arm_sequence.
  uint64_t sequence = 0;
};

}  // namespace evac::store
