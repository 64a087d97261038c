#pragma once

#include "disk/engine/journal_format.h"
#include "disk/engine/layout.h"
#include "disk/engine/page.h"

namespace evac::store {

/// Leaves room for the page header.
inline constexpr size_t kRecordCapacity = kPagePayloadCapacity - 56;
inline constexpr uint32_t kJournalCopyCount = 2;

/// Returns the position of one copy of a journal page.
uint64_t get_copy_offset(const Layout& layout, JournalHalf half, uint32_t page_index,
                         uint32_t copy);

/// The encoded records of one page.
struct PageContents {
  /// Returns false, and changes nothing, if `record` does not fit.
  bool add_record(const JournalRecord& record);

  uint32_t format_version = 0;
  std::string records;
  uint32_t record_count = 0;
};

Buffer build_journal_page(Uuid uuid, const JournalPageHeader& header, const PageContents& contents);

/// Returns the page that proves that no page with `sequence` has been committed after the one with
/// `previous_checksum`. The next commit overwrites it.
Buffer build_end_marker(Uuid uuid, uint64_t sequence, uint32_t previous_checksum);

/// A valid journal page of either format.
struct StoredPage {
  /// Calls `visit` for each record. Skips the optional records that this version does not know.
  Result<void> visit_records(const std::function<Result<void>(const JournalRecord&)>& visit) const;

  Buffer bytes;
  uint32_t format_version = 0;
  JournalPageHeader header;
  uint32_t checksum = 0;
  /// Part of `bytes`.
  std::string_view payload;
};

std::optional<StoredPage> parse_journal_page(Uuid uuid, const Buffer& page);
/// Returns the sequence that `page` claims to have, without verifying its checksum.
std::optional<uint64_t> peek_page_sequence(const Buffer& page);

}  // namespace evac::store
