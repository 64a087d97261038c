#include "disk/engine/journal_reader.h"

#include <algorithm>

#include "disk/engine/page.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

constexpr uint32_t kChunkPages = 128;
/// Pages after the end of the journal that are searched for proof that it continued.
constexpr uint32_t kDamageSearchPages = 1024;

struct StoredPage : JournalPage {
  uint32_t checksum = 0;
};

class JournalReader {
 public:
  JournalReader(Device& device, const Layout& layout) : device_(device), layout_(layout) {}

  Task<Result<JournalState>> replay();

 private:
  std::optional<StoredPage> parse_page(const Buffer& page) const;
  /// Returns the copies of up to `page_limit - page_index` pages, or nothing if one is unreadable.
  Task<Buffer> read_chunk(uint32_t half, uint32_t page_index, uint32_t page_limit);
  /// Reads each copy of a page by itself, and returns the valid ones.
  Task<Result<std::vector<StoredPage>>> read_copies(uint32_t half, uint32_t page_index);
  Task<Result<std::optional<JournalPageHeader>>> read_first_header(uint32_t half);
  Task<Result<void>> replay_half(uint32_t half, JournalPageHeader first_header);
  bool continues_journal(const StoredPage& page) const;
  Result<void> apply_page(const StoredPage& page);
  Result<void> apply_record(const JournalRecord& record);
  Result<void> apply_entries(const JournalRecord& record);
  Task<Result<void>> check_for_later_commits(uint32_t half, uint32_t first_page_index);
  std::unexpected<Error> make_damage_error() const;

  Device& device_;
  const Layout& layout_;
  JournalState state_;
};

Task<Result<JournalState>> JournalReader::replay() {
  const std::array first_headers{EVAC_CO_TRY(co_await read_first_header(0)),
                                 EVAC_CO_TRY(co_await read_first_header(1))};
  const auto get_rank = [&](uint32_t half) {
    return first_headers[half] ? std::optional(first_headers[half]->sequence) : std::nullopt;
  };
  const uint32_t half = get_rank(1) > get_rank(0) ? 1 : 0;
  const uint32_t other_half = half ^ 1U;
  if (first_headers[half]) EVAC_CO_TRY(co_await replay_half(half, *first_headers[half]));
  EVAC_CO_TRY(co_await check_for_later_commits(half, state_.tail.page_index));
  EVAC_CO_TRY(co_await check_for_later_commits(other_half, 0));
  if (!state_.tail.snapshot_cursor) co_return std::move(state_);

  // The snapshot of the newer half is incomplete, so it continues the older half.
  if (!first_headers[other_half]) co_return make_damage_error();
  state_ = {};
  EVAC_CO_TRY(co_await replay_half(other_half, *first_headers[other_half]));
  if (state_.tail.snapshot_cursor || state_.tail.sequence != first_headers[half]->sequence ||
      state_.tail.previous_checksum != first_headers[half]->previous_checksum) {
    co_return make_damage_error();
  }
  EVAC_CO_TRY(co_await replay_half(half, *first_headers[half]));
  co_return std::move(state_);
}

std::optional<StoredPage> JournalReader::parse_page(const Buffer& page) const {
  auto decoded = decode_page<JournalPage>(page, PageType::journal, layout_.uuid);
  if (!decoded) return std::nullopt;
  return StoredPage{std::move(*decoded), get_page_prefix(page).checksum};
}

Task<Buffer> JournalReader::read_chunk(uint32_t half, uint32_t page_index, uint32_t page_limit) {
  const size_t size = std::min(kChunkPages, page_limit - page_index) * kPagePairSize;
  const Result<Buffer> chunk =
      co_await read_until_stable(device_, layout_.get_journal_offset(half, page_index), size,
                                 [](const Buffer& /*bytes*/) { return true; });
  co_return chunk.value_or(Buffer());
}

Task<Result<std::vector<StoredPage>>> JournalReader::read_copies(uint32_t half,
                                                                 uint32_t page_index) {
  const auto is_valid = [&](const Buffer& page) { return is_all_zero(page) || parse_page(page); };
  const uint64_t offset = layout_.get_journal_offset(half, page_index);
  const std::array copies{
      co_await read_until_stable(device_, offset, kPageSize, is_valid),
      co_await read_until_stable(device_, offset + kPageSize, kPageSize, is_valid)};
  if (!copies[0] && !copies[1]) co_return std::unexpected(copies[0].error());
  std::vector<StoredPage> pages;
  for (const Result<Buffer>& copy : copies) {
    if (auto page = copy ? parse_page(*copy) : std::nullopt) pages.push_back(std::move(*page));
  }
  co_return pages;
}

Task<Result<std::optional<JournalPageHeader>>> JournalReader::read_first_header(uint32_t half) {
  const std::vector<StoredPage> copies = EVAC_CO_TRY(co_await read_copies(half, 0));
  std::optional<JournalPageHeader> newest;
  for (const StoredPage& copy : copies) {
    if (!newest || copy.header.sequence > newest->sequence) newest = copy.header;
  }
  co_return newest;
}

Task<Result<void>> JournalReader::replay_half(uint32_t half, JournalPageHeader first_header) {
  JournalTail& tail = state_.tail;
  tail = {half, 0, first_header.sequence, first_header.previous_checksum, tail.map_revision};
  // The first half of a new disk starts from the empty state and needs no snapshot.
  if (first_header.sequence != 0) tail.snapshot_cursor = BlockKey{};
  Buffer chunk;
  while (tail.page_index < layout_.half_page_count) {
    const uint32_t chunk_index = tail.page_index % kChunkPages;
    if (chunk_index == 0) {
      chunk = co_await read_chunk(half, tail.page_index, layout_.half_page_count);
    }
    std::optional<StoredPage> page;
    if (!chunk.empty()) page = parse_page(chunk.slice(chunk_index * kPagePairSize, kPageSize));
    if (!page || !continues_journal(*page)) {
      std::vector<StoredPage> copies = EVAC_CO_TRY(co_await read_copies(half, tail.page_index));
      const auto copy =
          std::ranges::find_if(copies, [&](const auto& copy) { return continues_journal(copy); });
      if (copy == copies.end()) break;
      page = std::move(*copy);
    }
    EVAC_CO_TRY(apply_page(*page));
  }
  co_return {};
}

bool JournalReader::continues_journal(const StoredPage& page) const {
  return page.header.sequence == state_.tail.sequence &&
         page.header.previous_checksum == state_.tail.previous_checksum;
}

Result<void> JournalReader::apply_page(const StoredPage& page) {
  for (const JournalRecord& record : page.records) EVAC_TRY(apply_record(record));
  JournalTail& tail = state_.tail;
  ++tail.page_index;
  ++tail.sequence;
  tail.previous_checksum = page.checksum;
  tail.map_revision = std::max(tail.map_revision, page.header.map_revision);
  return {};
}

Result<void> JournalReader::apply_record(const JournalRecord& record) {
  switch (record.type) {
    case RecordType::put:
    case RecordType::snapshot:
      return apply_entries(record);
    case RecordType::drop:
      state_.index.erase_extent(record.extent);
      [[fallthrough]];
    case RecordType::generation:
      state_.arm_generation = record.arm_generation;
      return {};
    case RecordType::arm:
      for (const uint32_t slot : record.slots) {
        if (slot >= layout_.slot_count) return make_damage_error();
        state_.armed_slots.insert(slot);
      }
      return {};
    case RecordType::disarm:
      for (const uint32_t slot : record.slots) state_.armed_slots.erase(slot);
      return {};
    case RecordType::snapshot_end:
      state_.tail.snapshot_cursor.reset();
      return {};
  }
  return make_damage_error();
}

Result<void> JournalReader::apply_entries(const JournalRecord& record) {
  for (const JournalEntry& stored : record.entries) {
    const BlockKey key{record.extent, stored.index};
    const IndexEntry entry = stored.decode();
    if (key.index >= layout_.extent_blocks || entry.version == Version{} ||
        (entry.has_slot() && entry.slot >= layout_.slot_count)) {
      return make_damage_error();
    }
    const IndexEntry previous = state_.index.set_entry(key, entry);
    if (record.type == RecordType::snapshot) {
      if (previous.version != Version{}) state_.index.set_entry(key, previous);
      state_.tail.snapshot_cursor = BlockKey{key.extent, key.index + 1};
    }
  }
  return {};
}

Task<Result<void>> JournalReader::check_for_later_commits(uint32_t half,
                                                          uint32_t first_page_index) {
  const uint32_t limit = std::min(first_page_index + kDamageSearchPages, layout_.half_page_count);
  for (uint32_t page_index = first_page_index; page_index < limit; page_index += kChunkPages) {
    const Buffer chunk = co_await read_chunk(half, page_index, limit);
    for (size_t offset = 0; offset < chunk.size(); offset += kPageSize) {
      const auto payload =
          get_page_payload(chunk.slice(offset, kPageSize), PageType::journal, layout_.uuid);
      if (payload &&
          Decoder(*payload).read<JournalPageHeader>().commit_sequence > state_.tail.sequence) {
        co_return make_damage_error();
      }
    }
  }
  co_return {};
}

std::unexpected<Error> JournalReader::make_damage_error() const {
  return make_error(ErrorCode::corrupt,
                    "the journal is damaged: disk_uuid={} sequence={} offset={}", layout_.uuid,
                    state_.tail.sequence,
                    layout_.get_journal_offset(state_.tail.half, state_.tail.page_index));
}

}  // namespace

Task<Result<JournalState>> replay_journal(Device& device, const Layout& layout) {
  JournalReader reader(device, layout);
  co_return co_await reader.replay();
}

}  // namespace evac::store
