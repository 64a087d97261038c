#include "disk/engine/journal_reader.h"

#include <algorithm>
#include <deque>

#include "disk/engine/device_probe.h"
#include "disk/engine/journal_page.h"
#include "disk/engine/startup_io.h"
#include "runtime/task_scope.h"
#include "runtime/worker_pool.h"

namespace evac::store {
namespace {

constexpr uint32_t kChunkPages = 256;
/// Pages after the end of the journal that are searched for proof that it continued.
constexpr uint32_t kDamageSearchPages = 1024;

/// Keeps the disk busy while a chunk is replayed.
constexpr uint32_t kReadAheadChunks = 4;

/// A chunk that is being read.
struct ChunkRead {
  std::optional<Result<std::vector<Buffer>>> pages;
  TaskScope task;
};

/// One copy of a journal page.
struct PageCopy {
  bool has_bytes(const Buffer& expected) const {
    return to_text(bytes.get_span()) == to_text(expected.get_span());
  }

  uint64_t offset = 0;
  /// Empty if the copy is unreadable.
  Buffer bytes;
  std::optional<StoredPage> page;
};

struct FirstPage {
  bool operator==(const FirstPage& other) const { return header.sequence == other.header.sequence; }

  JournalHalf half;
  JournalPageHeader header;
};

/// Of the newer and of the older half.
using FirstPages = std::pair<std::optional<FirstPage>, std::optional<FirstPage>>;

class JournalReader {
 public:
  JournalReader(Device& device, const Layout& layout, JournalDecoder& decoder)
      : device_(device), layout_(layout), decoder_(decoder) {}

  Task<Result<JournalState>> replay();
  Task<Result<void>> check_reads() { return check_device_reads(device_, layout_, read_fault_); }

 private:
  /// Returns one copy of up to kChunkPages pages below `page_limit`, as far as their offsets
  /// ascend, or no page if one is unreadable.
  Task<Result<std::vector<Buffer>>> read_chunk(JournalHalf half, uint32_t copy, uint32_t page_index,
                                               uint32_t page_limit);
  Task<Result<PageCopy>> read_copy(JournalHalf half, uint32_t page_index, uint32_t copy);
  Task<Result<std::optional<FirstPage>>> read_first_page(uint32_t half_index);
  Task<Result<FirstPages>> read_first_pages();
  /// Repeats, after a probe of the device, the reads that have found no further page.
  Task<Result<void>> confirm_end(FirstPages first_pages);
  Task<Result<void>> replay_needed_halves(std::optional<FirstPage> older, FirstPage newer);
  Task<Result<void>> replay_both_halves(FirstPage older, FirstPage newer);
  Task<Result<void>> replay_half(FirstPage first_page);
  void clear_state() {
    state_ = {};
    decoder_.restart_replay();
  }
  /// Applies the pages of `chunk`, which starts at the tail. Returns false at the journal's end.
  Task<Result<bool>> replay_chunk(const std::vector<Buffer>& chunk);
  /// Reads both copies of the page at the tail. Returns nothing at the end of the journal.
  Task<Result<std::optional<StoredPage>>> read_next_page();
  bool continues_journal(const std::optional<StoredPage>& page) const;
  Result<void> apply_page(const StoredPage& page);
  /// Tells the end of the journal from a destroyed last commit, and restores its end markers.
  Task<Result<void>> verify_end_marker();
  /// True if the last commit cannot have been acknowledged, because it has not reached both copies.
  Task<Result<bool>> is_last_commit_unfinished();
  /// A crash can come between the two copies of a commit.
  Task<Result<void>> verify_last_commit();
  Task<Result<void>> check_for_later_commits(JournalHalf half, uint32_t first_page_index);
  std::unexpected<Error> make_damage_error() const;

  StartupDevice device_;
  const Layout& layout_;
  JournalDecoder& decoder_;
  JournalState state_;
  std::vector<StoredPage> last_commit_pages_;
  /// The last commit began at the position of an end marker.
  bool has_replaced_end_marker_ = false;
  ReadFault read_fault_ = ReadFault::stable;
};

Task<Result<FirstPages>> JournalReader::read_first_pages() {
  std::optional<FirstPage> newer = EVAC_CO_TRY(co_await read_first_page(0));
  std::optional<FirstPage> older = EVAC_CO_TRY(co_await read_first_page(1));
  if (older && (!newer || older->header.sequence > newer->header.sequence)) std::swap(newer, older);
  co_return FirstPages{newer, older};
}

Task<Result<void>> JournalReader::confirm_end(FirstPages first_pages) {
  EVAC_CO_TRY(co_await check_reads());
  const FirstPages reread_pages = EVAC_CO_TRY(co_await read_first_pages());
  std::optional<StoredPage> next_page;
  if (state_.tail.page_index < layout_.half_page_count) {
    next_page = EVAC_CO_TRY(co_await read_next_page());
  }
  if (reread_pages == first_pages && !next_page) co_return {};
  co_return make_error(ErrorCode::unavailable,
                       "two reads of the journal differ: disk_uuid={} sequence={}", layout_.uuid,
                       state_.tail.sequence);
}

Task<Result<JournalState>> JournalReader::replay() {
  const FirstPages first_pages = EVAC_CO_TRY(co_await read_first_pages());
  const auto& [newer, older] = first_pages;
  if (!newer && !decoder_.is_journal_optional()) co_return make_damage_error();
  if (newer) EVAC_CO_TRY(co_await replay_needed_halves(older, *newer));
  EVAC_CO_TRY(co_await confirm_end(first_pages));
  EVAC_CO_TRY(co_await check_for_later_commits(state_.tail.half, state_.tail.page_index));
  EVAC_CO_TRY(co_await check_for_later_commits({state_.tail.half.index ^ 1U}, 0));
  if (older) state_.tail.older_half = older->half;
  EVAC_CO_TRY(co_await verify_end_marker());
  EVAC_CO_TRY(co_await verify_last_commit());
  co_return std::move(state_);
}

Task<Result<std::vector<Buffer>>> JournalReader::read_chunk(JournalHalf half, uint32_t copy,
                                                            uint32_t page_index,
                                                            uint32_t page_limit) {
  const auto get_offset = [&](uint32_t index) {
    return decoder_.get_page_offset(half, index, copy);
  };
  uint32_t end_index = page_index + 1;
  while (end_index < std::min(page_index + kChunkPages, page_limit) &&
         get_offset(end_index) > get_offset(end_index - 1)) {
    ++end_index;
  }
  const uint64_t offset = get_offset(page_index);
  const Buffer chunk = EVAC_CO_TRY(accept_media_error(
      device_,
      co_await read_until_stable(device_, offset, get_offset(end_index - 1) - offset + kPageSize,
                                 [](const Buffer& /*bytes*/) { return true; })));
  std::vector<Buffer> pages;
  for (uint32_t index = page_index; index < end_index && !chunk.empty(); ++index) {
    pages.push_back(chunk.slice(get_offset(index) - offset, kPageSize));
  }
  co_return pages;
}

Task<Result<PageCopy>> JournalReader::read_copy(JournalHalf half, uint32_t page_index,
                                                uint32_t copy) {
  const auto is_valid = [&](const Buffer& page) {
    return is_all_zero(page) || decoder_.parse_page(page) ||
           get_page_payload(page, PageType::end_marker, layout_.uuid);
  };
  const uint64_t offset = decoder_.get_page_offset(half, page_index, copy);
  const Buffer bytes = EVAC_CO_TRY(accept_media_error(
      device_, co_await read_until_stable(device_, offset, kPageSize, is_valid)));
  if (bytes.empty()) read_fault_ = ReadFault::unstable;
  co_return PageCopy{offset, bytes, bytes.empty() ? std::nullopt : decoder_.parse_page(bytes)};
}

Task<Result<std::optional<FirstPage>>> JournalReader::read_first_page(uint32_t half_index) {
  const std::array copies{EVAC_CO_TRY(co_await read_copy({half_index}, 0, 0)),
                          EVAC_CO_TRY(co_await read_copy({half_index}, 0, 1))};
  std::optional<FirstPage> newest;
  for (const PageCopy& copy : copies) {
    if (!copy.page || copy.page->header.page_index != 0) continue;
    if (!newest || copy.page->header.sequence > newest->header.sequence) {
      newest = {{half_index}, copy.page->header};
    }
  }
  if (copies[0].bytes.empty() && copies[1].bytes.empty()) {
    co_return make_damage_error();
  }
  co_return newest;
}

Task<Result<void>> JournalReader::replay_needed_halves(std::optional<FirstPage> older,
                                                       FirstPage newer) {
  // The older half is erased once the checkpoint has ended, so it is probably needed.
  if (older) {
    const Result<void> result = co_await replay_both_halves(*older, newer);
    if (result || result.error().code != ErrorCode::corrupt) co_return result;
  }
  clear_state();
  EVAC_CO_TRY(co_await replay_half(newer));
  if (!state_.tail.checkpoint_cursor) co_return {};
  if (!older) co_return make_damage_error();
  co_return co_await replay_both_halves(*older, newer);
}

Task<Result<void>> JournalReader::replay_both_halves(FirstPage older, FirstPage newer) {
  clear_state();
  EVAC_CO_TRY(co_await replay_half(older));
  if (state_.tail.checkpoint_cursor || state_.tail.sequence != newer.header.sequence ||
      state_.tail.previous_checksum != newer.header.previous_checksum) {
    co_return make_damage_error();
  }
  state_.tail.older_end_index = state_.tail.page_index;
  co_return co_await replay_half(newer);
}

Task<Result<void>> JournalReader::replay_half(FirstPage first_page) {
  JournalTail& tail = state_.tail;
  tail.half = first_page.half;
  tail.page_index = 0;
  tail.sequence = first_page.header.sequence;
  tail.previous_checksum = first_page.header.previous_checksum;
  // The first half of a new disk starts from the empty state and needs no checkpoint.
  if (tail.sequence != 0) tail.checkpoint_cursor = CheckpointCursor{};
  std::deque<ChunkRead> reads;
  uint32_t read_end_index = 0;
  while (tail.page_index < layout_.half_page_count) {
    // Most journals end within their first chunk.
    const size_t read_count = tail.page_index == 0 ? 1 : kReadAheadChunks;
    for (; reads.size() < read_count && read_end_index < layout_.half_page_count;
         read_end_index += kChunkPages) {
      ChunkRead& read = reads.emplace_back();
      read.task.spawn(internal::store_result(
          read_chunk(tail.half, 0, read_end_index, layout_.half_page_count), read.pages));
    }
    co_await reads.front().task.join();
    const std::vector<Buffer> chunk = EVAC_CO_TRY(std::move(reads.front().pages).value());
    reads.pop_front();
    if (!EVAC_CO_TRY(co_await replay_chunk(chunk))) break;
  }
  co_return {};
}

Task<Result<bool>> JournalReader::replay_chunk(const std::vector<Buffer>& chunk) {
  const JournalTail& tail = state_.tail;
  const uint32_t first_index = tail.page_index;
  const uint32_t end_index = std::min(first_index + kChunkPages, layout_.half_page_count);
  while (tail.page_index < end_index) {
    Result<void> result;
    co_await run_on_worker(chunk.size() * kPageSize, [&] {
      while (result && tail.page_index - first_index < chunk.size()) {
        const auto page = decoder_.parse_page(chunk[tail.page_index - first_index]);
        if (!continues_journal(page)) break;
        result = apply_page(*page);
      }
    });
    EVAC_CO_TRY(std::move(result));
    if (tail.page_index == end_index) break;
    const std::optional<StoredPage> page = EVAC_CO_TRY(co_await read_next_page());
    if (!page) co_return false;
    EVAC_CO_TRY(apply_page(*page));
  }
  co_return true;
}

Task<Result<std::optional<StoredPage>>> JournalReader::read_next_page() {
  JournalTail& tail = state_.tail;
  const std::array copies{EVAC_CO_TRY(co_await read_copy(tail.half, tail.page_index, 0)),
                          EVAC_CO_TRY(co_await read_copy(tail.half, tail.page_index, 1))};
  if (continues_journal(copies[0].page)) co_return copies[0].page;
  if (continues_journal(copies[1].page)) {
    tail.repairs.push_back({copies[0].offset, copies[1].bytes});
    co_return copies[1].page;
  }
  // A power loss tears at most one of two copies that are written one after the other.
  const auto is_damaged = [&](const PageCopy& copy) {
    return copy.bytes.empty() ||
           (!copy.page && decoder_.is_damaged_page(tail.half, copy.bytes, tail.sequence));
  };
  if (std::ranges::all_of(copies, is_damaged)) co_return make_damage_error();
  co_return std::nullopt;
}

bool JournalReader::continues_journal(const std::optional<StoredPage>& page) const {
  return page && page->header.sequence == state_.tail.sequence &&
         page->header.previous_checksum == state_.tail.previous_checksum;
}

Result<void> JournalReader::apply_page(const StoredPage& page) {
  EVAC_TRY(decoder_.apply_page(state_, page));
  if (page.header.sequence == page.header.commit_sequence || state_.tail.page_index == 0) {
    has_replaced_end_marker_ =
        state_.tail.page_index != 0 && last_commit_pages_.back().has_end_marker;
    last_commit_pages_.clear();
  }
  last_commit_pages_.push_back(page);
  JournalTail& tail = state_.tail;
  ++tail.page_index;
  ++tail.sequence;
  tail.previous_checksum = page.checksum;
  tail.replayed_session_id = page.header.session_id;
  tail.map_revision = std::max(tail.map_revision, page.header.map_revision);
  return {};
}

Task<Result<void>> JournalReader::verify_end_marker() {
  JournalTail& tail = state_.tail;
  if (tail.page_index == 0 || tail.page_index == layout_.half_page_count ||
      !last_commit_pages_.back().has_end_marker) {
    co_return {};
  }
  const Buffer end_marker = build_end_marker(layout_.uuid, tail.sequence, tail.previous_checksum);
  std::vector<PageRepair> repairs;
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    const PageCopy stored = EVAC_CO_TRY(co_await read_copy(tail.half, tail.page_index, copy));
    if (!stored.has_bytes(end_marker)) repairs.push_back({stored.offset, end_marker});
  }
  if (repairs.size() == kJournalCopyCount && !EVAC_CO_TRY(co_await is_last_commit_unfinished())) {
    co_return make_damage_error();
  }
  // These come first, because the repair of an unfinished commit makes it look finished.
  tail.repairs.insert(tail.repairs.begin(), repairs.begin(), repairs.end());
  co_return {};
}

Task<Result<bool>> JournalReader::is_last_commit_unfinished() {
  const StoredPage& first = last_commit_pages_.front();
  const Buffer end_marker =
      build_end_marker(layout_.uuid, first.header.sequence, first.header.previous_checksum);
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    const PageCopy stored =
        EVAC_CO_TRY(co_await read_copy(state_.tail.half, first.header.page_index, copy));
    if (has_replaced_end_marker_ ? stored.has_bytes(end_marker) : !stored.has_bytes(first.bytes)) {
      co_return true;
    }
  }
  co_return false;
}

Task<Result<void>> JournalReader::verify_last_commit() {
  JournalTail& tail = state_.tail;
  auto page_index = static_cast<uint32_t>(tail.page_index - last_commit_pages_.size());
  for (const StoredPage& page : last_commit_pages_) {
    const PageCopy copy = EVAC_CO_TRY(co_await read_copy(tail.half, page_index++, 1));
    if (copy.page && copy.page->checksum == page.checksum) continue;
    // A hung write of an earlier opening, through another path, has replaced one copy.
    if (copy.page && copy.page->header.sequence == page.header.sequence &&
        copy.page->header.previous_checksum == page.header.previous_checksum) {
      co_return make_damage_error();
    }
    tail.repairs.push_back({copy.offset, page.bytes});
  }
  co_return {};
}

Task<Result<void>> JournalReader::check_for_later_commits(JournalHalf half,
                                                          uint32_t first_page_index) {
  const uint32_t limit = std::min(first_page_index + kDamageSearchPages, layout_.half_page_count);
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    for (uint32_t page_index = first_page_index; page_index < limit;) {
      const std::vector<Buffer> chunk =
          EVAC_CO_TRY(co_await read_chunk(half, copy, page_index, limit));
      page_index += chunk.empty() ? kChunkPages : static_cast<uint32_t>(chunk.size());
      for (const Buffer& bytes : chunk) {
        const std::optional<StoredPage> page = decoder_.parse_page(bytes);
        if (page && page->header.commit_sequence > state_.tail.sequence) {
          co_return make_damage_error();
        }
      }
    }
  }
  co_return {};
}

std::unexpected<Error> JournalReader::make_damage_error() const {
  return make_error(ErrorCode::corrupt,
                    "the journal is damaged: disk_uuid={} sequence={} offset={}", layout_.uuid,
                    state_.tail.sequence,
                    decoder_.get_page_offset(state_.tail.half, state_.tail.page_index, 0));
}

}  // namespace

Result<Buffer> accept_media_error(const Device& device, Result<Buffer> bytes) {
  if (!bytes && bytes.error().code == ErrorCode::io_error && !device.is_dead()) return Buffer();
  return bytes;
}

Task<Result<JournalState>> replay_journal(Device& device, const Layout& layout,
                                          JournalDecoder& decoder) {
  JournalReader reader(device, layout, decoder);
  Result<JournalState> state = co_await reader.replay();
  if (!state && state.error().code == ErrorCode::corrupt)
    EVAC_CO_TRY(co_await reader.check_reads());
  co_return state;
}

}  // namespace evac::store
