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

  std::string records;
  uint32_t record_count = 0;
};

Buffer build_journal_page(Uuid uuid, const JournalPageHeader& header, const PageContents& contents);
/// Returns the page that continues the journal at `tail`, and advances `tail` past it.
Buffer build_tail_page(Uuid uuid, JournalTail& tail, uint64_t commit_sequence, uint64_t session_id,
                       const PageContents& contents);

/// Returns the page that proves that no page with `sequence` has been committed after the one with
/// `previous_checksum`. The next commit overwrites it.
Buffer build_end_marker(Uuid uuid, uint64_t sequence, uint32_t previous_checksum);

/// A valid journal page.
struct StoredPage {
  Buffer bytes;
  JournalPageHeader header;
  uint32_t checksum = 0;
  /// The encoded records, as part of `bytes`.
  std::string_view records;
  /// An end marker follows the last page of its commit, unless that is the last of the half. Only
  /// older formats lack one.
  bool has_end_marker = true;
};

std::optional<StoredPage> parse_journal_page(Uuid uuid, const Buffer& page);
/// Returns the sequence that a `page` of `type` claims to have, without verifying its checksum.
std::optional<uint64_t> peek_page_sequence(const Buffer& page, PageType type);

/// Removes a header or record from the start of `bytes`, and returns it without its length prefix.
std::string_view take_item(std::string_view& bytes);

/// Calls `visit` for each Record in `bytes` until it fails. Skips the optional record types.
template <typename Record>
Result<void> visit_records(std::string_view bytes, const auto& visit) {
  Record record;
  while (!bytes.empty()) {
    Decoder decoder(take_item(bytes));
    if (Decoder(decoder).read<uint8_t>() >= kFirstOptionalRecordType) continue;
    // Keeps the allocation that most records need.
    record = Record{.entries = std::move(record.entries)};
    decoder.decode(record);
    decoder.decode_tagged_fields(record);
    if (!decoder.is_complete()) return make_error(ErrorCode::corrupt, "malformed journal page");
    EVAC_TRY(visit(record));
  }
  return {};
}

}  // namespace evac::store
