#include "disk/engine/journal_page.h"

namespace evac::store {
namespace {

/// Returns 0 if `type` is not that of a journal page.
uint32_t get_format_version(PageType type) {
  if (type == PageType::journal_format_1) return 1;
  return type == PageType::journal ? 2 : 0;
}

/// Format 1 has only positional fields. Format 2 adds a length, so that tagged fields can follow.
template <typename T>
std::string encode_item(uint32_t format_version, const T& item) {
  if (format_version > 1) return encode_value(encode_value(item));
  Encoder encoder;
  encoder.encode(item);
  return std::move(encoder.body);
}

/// Removes an item of format 2 from the start of `bytes`, and returns it without its length.
std::string_view take_item(std::string_view& bytes) {
  const auto size = Decoder(bytes).read<uint16_t>();
  bytes.remove_prefix(std::min<size_t>(size < 0x80 ? 1 : 2, bytes.size()));
  const std::string_view item = bytes.substr(0, size);
  bytes.remove_prefix(item.size());
  return item;
}

}  // namespace

uint64_t get_copy_offset(const Layout& layout, JournalHalf half, uint32_t page_index,
                         uint32_t copy) {
  const uint64_t position = half.is_paired ? uint64_t{page_index} * kJournalCopyCount + copy
                                           : uint64_t{copy} * layout.half_page_count + page_index;
  return layout.get_journal_offset(half.index, 0) + position * kPageSize;
}

bool PageContents::add_record(const JournalRecord& record) {
  EVAC_CHECK(format_version > 1 || record.type <= RecordType::checkpoint_end);
  const std::string bytes = encode_item(format_version, record);
  if (records.size() + bytes.size() > kRecordCapacity) return false;
  records += bytes;
  ++record_count;
  return true;
}

Buffer build_journal_page(Uuid uuid, const JournalPageHeader& header,
                          const PageContents& contents) {
  const std::string start = encode_item(contents.format_version, header);
  if (contents.format_version > 1)
    return build_page(PageType::journal, uuid, start + contents.records);
  return build_page(PageType::journal_format_1, uuid,
                    start + encode_value(contents.record_count) + contents.records);
}

Buffer build_end_marker(Uuid uuid, uint64_t sequence, uint32_t previous_checksum) {
  return build_page(PageType::end_marker, uuid,
                    encode_value(sequence) + encode_value(previous_checksum));
}

Result<void> StoredPage::visit_records(
    const std::function<Result<void>(const JournalRecord&)>& visit) const {
  Decoder decoder(payload);
  if (format_version == 1) {
    decoder.read<JournalPageHeader>();
    const auto records = decoder.read<std::vector<JournalRecord>>();
    if (!decoder.is_complete()) return make_error(ErrorCode::corrupt, "malformed journal page");
    for (const JournalRecord& record : records) EVAC_TRY(visit(record));
    return {};
  }
  std::string_view rest = payload;
  take_item(rest);
  // One object for all records, so that its vectors are allocated once.
  JournalRecord record;
  while (!rest.empty()) {
    decoder = Decoder(take_item(rest));
    if (Decoder(decoder).read<uint8_t>() >= kFirstOptionalRecordType) continue;
    record.chunk.reset();
    record.group.reset();
    decoder.decode(record);
    decoder.decode_tagged_fields(record);
    if (!decoder.is_complete()) return make_error(ErrorCode::corrupt, "malformed journal page");
    EVAC_TRY(visit(record));
  }
  return {};
}

std::optional<StoredPage> parse_journal_page(Uuid uuid, const Buffer& page) {
  const PagePrefix prefix = get_page_prefix(page);
  const uint32_t format_version = get_format_version(prefix.type);
  if (format_version == 0) return std::nullopt;
  const std::optional<std::string_view> payload = get_page_payload(page, prefix.type, uuid);
  if (!payload) return std::nullopt;
  Decoder decoder(*payload);
  const Result<JournalPageHeader> header =
      format_version == 1 ? decoder.read<JournalPageHeader>()
                          : decode_value<JournalPageHeader>(decoder.read<std::string>());
  if (!header) return std::nullopt;
  return StoredPage{page, format_version, *header, prefix.checksum, *payload};
}

std::optional<uint64_t> peek_page_sequence(const Buffer& page) {
  const uint32_t format_version = get_format_version(get_page_prefix(page).type);
  if (format_version == 0) return std::nullopt;
  Decoder decoder(to_text(page.get_span().subspan(sizeof(PagePrefix))));
  if (format_version > 1) decoder.read<uint64_t>();
  return decoder.read<uint64_t>();
}

}  // namespace evac::store
