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

}  // namespace

uint64_t get_copy_offset(const Layout& layout, JournalHalf half, uint32_t page_index,
                         uint32_t copy) {
  const uint64_t position = half.is_paired ? uint64_t{page_index} * kJournalCopyCount + copy
                                           : uint64_t{copy} * layout.half_page_count + page_index;
  return layout.get_journal_offset(half.index, 0) + position * kPageSize;
}

bool PageContents::add_record(const JournalRecord& record) {
  EVAC_CHECK(format_version > 1 || record.type <= RecordType::snapshot_end);
  const std::string bytes = encode_item(format_version, record);
  if (records.size() + bytes.size() > kRecordCapacity) return false;
  records += bytes;
  ++record_count;
  return true;
}

Buffer build_journal_page(Uuid uuid, const JournalPageHeader& header,
                          const PageContents& contents) {
  return build_page(contents.format_version == 1 ? PageType::journal_format_1 : PageType::journal,
                    uuid,
                    encode_item(contents.format_version, header) +
                        encode_value(contents.record_count) + contents.records);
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
  decoder.read<std::string>();
  const auto records = decoder.read<std::vector<std::string>>();
  if (!decoder.is_complete()) return make_error(ErrorCode::corrupt, "malformed journal page");
  for (const std::string& record : records) {
    if (Decoder(record).read<uint8_t>() >= kFirstOptionalRecordType) continue;
    EVAC_TRY(visit(EVAC_TRY(decode_value<JournalRecord>(record))));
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
