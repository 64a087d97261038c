#include "disk/engine/journal_page.h"

namespace evac::store {
namespace {

/// The length prefix lets tagged fields follow the item.
template <typename T>
std::string encode_item(const T& item) {
  return encode_value(encode_value(item));
}

}  // namespace

std::string_view take_item(std::string_view& bytes) {
  const auto size = Decoder(bytes).read<uint16_t>();
  bytes.remove_prefix(std::min<size_t>(size < 0x80 ? 1 : 2, bytes.size()));
  const std::string_view item = bytes.substr(0, size);
  bytes.remove_prefix(item.size());
  return item;
}

uint64_t get_copy_offset(const Layout& layout, JournalHalf half, uint32_t page_index,
                         uint32_t copy) {
  return layout.get_journal_offset(half.index, 0) +
         (uint64_t{copy} * layout.half_page_count + page_index) * kPageSize;
}

bool PageContents::add_record(const JournalRecord& record) {
  const std::string bytes = encode_item(record);
  if (records.size() + bytes.size() > kRecordCapacity) return false;
  records += bytes;
  ++record_count;
  return true;
}

Buffer build_journal_page(Uuid uuid, const JournalPageHeader& header,
                          const PageContents& contents) {
  return build_page(PageType::journal, uuid, encode_item(header) + contents.records);
}

Buffer build_tail_page(Uuid uuid, JournalTail& tail, uint64_t commit_sequence, uint64_t session_id,
                       const PageContents& contents) {
  Buffer page = build_journal_page(uuid,
                                   {tail.sequence, commit_sequence, tail.previous_checksum,
                                    session_id, tail.map_revision, tail.page_index},
                                   contents);
  ++tail.page_index;
  ++tail.sequence;
  tail.previous_checksum = get_page_prefix(page).checksum;
  return page;
}

Buffer build_end_marker(Uuid uuid, uint64_t sequence, uint32_t previous_checksum) {
  return build_page(PageType::end_marker, uuid,
                    encode_value(sequence) + encode_value(previous_checksum));
}

std::optional<StoredPage> parse_journal_page(Uuid uuid, const Buffer& page) {
  std::optional<std::string_view> payload = get_page_payload(page, PageType::journal, uuid);
  if (!payload) return std::nullopt;
  const Result<JournalPageHeader> header = decode_value<JournalPageHeader>(take_item(*payload));
  if (!header) return std::nullopt;
  return StoredPage{page, *header, get_page_prefix(page).checksum, *payload};
}

std::optional<uint64_t> peek_page_sequence(const Buffer& page, PageType type) {
  if (get_page_prefix(page).type != type) return std::nullopt;
  Decoder decoder(to_text(page.get_span().subspan(sizeof(PagePrefix))));
  decoder.read<uint64_t>();
  return decoder.read<uint64_t>();
}

}  // namespace evac::store
