#include "disk/engine/migration/old_journal_decoder.h"

#include "disk/engine/journal_page.h"
#include "disk/engine/journal_reader.h"
#include "disk/engine/startup_io.h"

namespace evac::store {

PackedGroup convert_byte_group(PackedGroup group) {
  // After the base version and slot, three byte counts become bit counts in fields of 7 bits.
  constexpr size_t kWidthOffset = sizeof(Version) + sizeof(uint32_t);
  uint32_t widths = 0;
  if (group.bytes.size() < kWidthOffset + sizeof widths) return group;
  for (size_t field = 0; field < 3; ++field) {
    const uint32_t bit_count = 8U * static_cast<uint8_t>(group.bytes[kWidthOffset + field]);
    widths |= (bit_count & 0x7FU) << (7 * field);
  }
  std::memcpy(&group.bytes[kWidthOffset], &widths, sizeof widths);
  return group;
}

/// Returns empty bytes for an unreadable page.
Task<Result<Buffer>> OldJournalDecoder::read_page(Device& device, uint64_t offset) const {
  const auto is_conclusive = [&](const Buffer& bytes) {
    return is_all_zero(bytes) || parse_page(bytes);
  };
  co_return accept_media_error(
      device, co_await read_until_stable(device, offset, kPageSize, is_conclusive));
}

/// A page of format 1 does not record its index, so its predecessor identifies it.
Task<Result<bool>> OldJournalDecoder::detect_folded_half(Device& device, JournalHalf half) const {
  const uint32_t index = get_first_folded_index();
  const Buffer previous_bytes =
      EVAC_CO_TRY(co_await read_page(device, layout_.get_journal_offset(half.index, index - 1)));
  const Buffer bytes = EVAC_CO_TRY(co_await read_page(device, get_folded_offset(half, index)));
  if (previous_bytes.empty() || bytes.empty()) co_return false;
  const std::optional<StoredPage> previous = parse_page(previous_bytes);
  if (!previous) co_return false;
  const uint64_t sequence = previous->header.sequence + 1;
  if (const std::optional<StoredPage> page = parse_page(bytes)) {
    co_return page->header.sequence == sequence &&
        page->header.previous_checksum == previous->checksum;
  }
  const Buffer end_marker = build_end_marker(layout_.uuid, sequence, previous->checksum);
  co_return to_text(bytes.get_span()) == to_text(end_marker.get_span());
}

Task<Result<bool>> OldJournalDecoder::detect_paired_halves(Device& device) {
  const std::pair previous(std::exchange(is_paired_, {}), std::exchange(is_folded_, {}));
  for (const uint32_t half : {0, 1}) {
    std::optional<uint64_t> newest_sequence;
    // The first page of the half, and the two possible positions of its copy.
    for (const uint64_t position : {0U, 1U, layout_.half_page_count}) {
      const uint64_t offset = layout_.get_journal_offset(half, 0) + position * kPageSize;
      const Buffer bytes = EVAC_CO_TRY(co_await read_page(device, offset));
      const std::optional<StoredPage> page = bytes.empty() ? std::nullopt : parse_page(bytes);
      if (!page || page->header.page_index != 0 || page->header.sequence <= newest_sequence) {
        continue;
      }
      const bool has_format_1 = get_page_prefix(bytes).type == kFormat1JournalPage;
      if (position != 0 && (position == 1) != has_format_1) continue;
      newest_sequence = page->header.sequence;
      is_paired_[half] = has_format_1;
    }
    if (is_paired_[half])
      is_folded_[half] = EVAC_CO_TRY(co_await detect_folded_half(device, {half}));
  }
  co_return std::pair(is_paired_, is_folded_) != previous;
}

uint64_t OldJournalDecoder::get_page_offset(JournalHalf half, uint32_t page_index,
                                            uint32_t copy) const {
  if (is_folded(half) && copy > 0) {
    return page_index >= get_first_folded_index()
               ? get_folded_offset(half, page_index)
               : layout_.get_journal_offset(half.index, page_index);
  }
  return is_paired(half) ? layout_.get_journal_offset(half.index, page_index) + copy * kPageSize
                         : get_copy_offset(layout_, half, page_index, copy);
}

std::optional<StoredPage> OldJournalDecoder::parse_page(const Buffer& bytes) const {
  const PagePrefix prefix = get_page_prefix(bytes);
  if (prefix.type != kFormat1JournalPage && prefix.type != kFormat2JournalPage) return std::nullopt;
  std::optional<std::string_view> payload = get_page_payload(bytes, prefix.type, layout_.uuid);
  if (!payload) return std::nullopt;
  // The header of format 1 has no length, so it stays in front of the records.
  const Result<OldPageHeader> header = prefix.type == kFormat1JournalPage
                                           ? Decoder(*payload).read<OldPageHeader>()
                                           : decode_value<OldPageHeader>(take_item(*payload));
  if (!header) return std::nullopt;
  return StoredPage{bytes,
                    {header->sequence, header->commit_sequence, header->previous_checksum,
                     header->session_id, header->map_revision, header->page_index},
                    prefix.checksum,
                    *payload,
                    header->has_end_marker};
}

Result<void> OldJournalDecoder::apply_page(JournalState& state, const StoredPage& page) {
  RecordReplay replay(state, layout_);
  if (get_page_prefix(page.bytes).type == kFormat1JournalPage) {
    Decoder decoder(page.records);
    decoder.read<OldPageHeader>();
    const auto records = decoder.read<std::vector<OldRecord>>();
    if (!decoder.is_complete()) return make_error(ErrorCode::corrupt, "malformed journal page");
    for (const OldRecord& record : records) EVAC_TRY(apply_record(replay, record));
  } else {
    EVAC_TRY(visit_records<OldRecord>(
        page.records, [&](const OldRecord& record) { return apply_record(replay, record); }));
  }
  replay.apply_deferred_puts();
  return {};
}

Result<void> OldJournalDecoder::apply_record(RecordReplay& replay, const OldRecord& record) {
  const RecordType type = record.type;
  if (type == kArmSequenceRecord || type == RecordType::drop) armed_.sequence = record.arm_sequence;
  for (const uint32_t slot : record.slots) {
    if (slot >= layout_.slot_count) {
      return make_error(ErrorCode::corrupt, "armed slot={} is not below slot_count={}", slot,
                        layout_.slot_count);
    }
    if (type == kArmRecord) armed_.slots.insert(slot);
    if (type == kDisarmRecord) armed_.slots.erase(slot);
  }
  if (type == kArmRecord || type == kDisarmRecord || type == kArmSequenceRecord) return {};
  if (type == kByteGroupRecord) {
    return replay.apply_record({.type = RecordType::checkpoint_group,
                                .extent = record.extent,
                                .group = record.group.transform(convert_byte_group)});
  }
  return replay.apply_record({.type = type,
                              .extent = record.extent,
                              .entries = record.entries,
                              .chunk = record.chunk,
                              .group = record.group});
}

}  // namespace evac::store
