#include "disk/engine/journal_page.h"

#include "base/encoded_size.h"
#include "disk/engine/record_store.h"

namespace evac::store {
namespace {

/// True if a page holds a record whose vectors and strings have `element_bytes`.
consteval bool fits_page(size_t element_bytes) {
  return get_fixed_size_bound<uint16_t>() + get_fixed_size_bound<JournalRecord>() + element_bytes <=
         kRecordCapacity;
}

// The largest record of each kind. JournalWriter::append_record cannot refuse one.
static_assert(fits_page(kMaximumRecordEntries *
                        (get_fixed_size_bound<JournalEntry>() +
                         get_fixed_size_bound<SlotVersion>() + get_fixed_size_bound<TrimRange>() +
                         get_fixed_size_bound<JournalJoin>())));
static_assert(fits_page(RecordStore::kMaximumKeySize + kMaximumChunkSize));
static_assert(fits_page(kMaximumBindingCount * get_fixed_size_bound<LogBinding>()));
static_assert(fits_page(kMaximumLayerRecords * (get_fixed_size_bound<LayerChange>() +
                                                get_fixed_size_bound<LayerRecord>())));
// A packed group has a header, and for each block at most an entry and a row of its table.
static_assert(fits_page((EntryGroup::kSize + 2) * (sizeof(IndexEntry) + sizeof(uint64_t))));
static_assert(fits_page(kMaximumRecordEntries * get_fixed_size_bound<PackedLayers>() +
                        kHeadLayerRecordSize +
                        EntryGroup::kSize * (1 + get_fixed_size_bound<Layer>())));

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
