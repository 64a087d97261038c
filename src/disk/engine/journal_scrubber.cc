#include "disk/engine/journal_scrubber.h"

#include "base/log.h"
#include "disk/engine/startup_io.h"
#include "runtime/shielded_task.h"

namespace evac::store {
namespace {

constexpr uint32_t kScrubChunkPages = 64;
/// A real disk takes seconds to report an unreadable sector, so retries are also bounded in time.
constexpr Duration kScrubRetryTimeout = 2s;

using Copies = std::vector<std::optional<StoredPage>>;

/// Returns one copy of `page_count` pages, with nothing in place of each damaged one. Releases
/// `stream`, which the caller has acquired.
Task<Copies> read_copies(const Layout& layout, IoStream& stream, WrittenPages written,
                         uint32_t copy, uint32_t first_index, uint32_t page_count) {
  const auto get_offset = [&](uint32_t position) {
    return get_copy_offset(layout, written.half, first_index + position, copy);
  };
  const Buffer chunk = Buffer::allocate(get_offset(page_count - 1) - get_offset(0) + kPageSize);
  const bool is_readable = (co_await stream.read(get_offset(0), chunk)).has_value();
  Copies copies(page_count);
  for (uint32_t position = 0; position < page_count; ++position) {
    std::optional<StoredPage>& page = copies[position];
    if (is_readable) {
      page = parse_journal_page(layout.uuid,
                                chunk.slice(get_offset(position) - get_offset(0), kPageSize));
    }
    const TimePoint deadline = get_now() + kScrubRetryTimeout;
    for (uint32_t attempt = 0; !page && attempt < kMaximumAttempts && get_now() < deadline;
         ++attempt) {
      const Buffer bytes = Buffer::allocate(kPageSize);
      co_await stream.acquire();
      if (co_await stream.read(get_offset(position), bytes)) {
        page = parse_journal_page(layout.uuid, bytes);
      }
    }
    if (page && page->header.sequence != written.first_sequence + first_index + position) {
      page.reset();
    }
  }
  stream.release();
  co_return copies;
}

uint64_t get_oldest_sequence(const JournalWriter& journal) {
  return journal.find_needed_pages(0).first_sequence;
}

/// Reads one chunk from the page `sequence` on, repairs it, and raises `unread_sequence` if each
/// page has an intact copy. Precondition: `stream` is acquired.
Task<Result<void>> read_back_chunk(const Layout& layout, std::unique_ptr<IoStream> stream,
                                   JournalWriter& journal, WrittenPages pages, uint64_t sequence,
                                   uint64_t& unread_sequence) {
  const auto first_index = static_cast<uint32_t>(sequence - pages.first_sequence);
  const uint32_t page_count = std::min(kScrubChunkPages, pages.page_count - first_index);
  const Copies first = co_await read_copies(layout, *stream, pages, 0, first_index, page_count);
  bool has_repair = false;
  for (uint32_t position = 0; position < page_count; ++position) {
    if (first[position]) continue;
    const uint32_t page_index = first_index + position;
    co_await stream->acquire();
    const Copies second = co_await read_copies(layout, *stream, pages, 1, page_index, 1);
    if (!second[0]) {
      if (sequence < get_oldest_sequence(journal)) co_return {};
      log_message(LogLevel::warning, "rewriting the journal after a failed read-back: disk_uuid={}",
                  layout.uuid);
      journal.request_rewrite();
      EVAC_CO_TRY(co_await journal.wait_for_repairs());
      co_return make_error(ErrorCode::io_error,
                           "a journal page of disk_uuid={} had no intact copy after its commit",
                           layout.uuid);
    }
    if (journal.has_failed() || !journal.is_current(pages)) continue;
    journal.repair_page({get_copy_offset(layout, pages.half, page_index, 0), second[0]->bytes});
    has_repair = true;
  }
  unread_sequence = std::max(unread_sequence, sequence + page_count);
  if (!has_repair) co_return {};
  log_message(LogLevel::warning, "repairing the journal after a read-back: disk_uuid={}",
              layout.uuid);
  co_return co_await journal.wait_for_repairs();
}

}  // namespace

Task<Result<uint32_t>> scrub_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal) {
  const WrittenPages written = journal.get_written_pages();
  IoStream stream(scheduler, IoPriority::scrub);
  uint32_t damaged_count = 0;
  for (uint32_t first_index = 0; first_index < written.page_count;
       first_index += kScrubChunkPages) {
    const uint32_t page_count = std::min(kScrubChunkPages, written.page_count - first_index);
    std::array<Copies, kJournalCopyCount> copies;
    for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
      co_await stream.acquire();
      copies[copy] = co_await read_copies(layout, stream, written, copy, first_index, page_count);
    }
    if (journal.has_failed() || !journal.is_current(written)) break;
    for (uint32_t position = 0; position < page_count; ++position) {
      for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
        if (copies[copy][position]) continue;
        ++damaged_count;
        if (const std::optional<StoredPage>& other = copies[copy ^ 1U][position]) {
          journal.repair_page(
              {get_copy_offset(layout, written.half, first_index + position, copy), other->bytes});
        } else {
          journal.request_rewrite();
        }
      }
    }
  }
  if (damaged_count > 0) {
    log_message(LogLevel::warning, "repairing the journal: disk_uuid={} damaged_page_count={}",
                layout.uuid, damaged_count);
    EVAC_CO_TRY(co_await journal.wait_for_repairs());
  }
  co_return damaged_count;
}

Task<Result<void>> read_back_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal, IoPriority priority,
                                     uint64_t sequence_limit, JournalReadBack& state) {
  uint64_t& unread_sequence = state.unread_sequence;
  uint64_t oldest_sequence = get_oldest_sequence(journal);
  uint64_t end_sequence = std::min(journal.get_written_pages().get_end_sequence(), sequence_limit);
  const auto has_unread_page = [&] {
    // A checkpoint has replaced the older half, so its pages hold the earlier records.
    if (oldest_sequence != get_oldest_sequence(journal)) {
      oldest_sequence = get_oldest_sequence(journal);
      end_sequence = journal.get_written_pages().get_end_sequence();
    }
    unread_sequence = std::max(unread_sequence, oldest_sequence);
    return unread_sequence < end_sequence;
  };
  while (has_unread_page()) {
    // The stream comes first, so that no caller waits for a queued one of a lower priority.
    auto stream = std::make_unique<IoStream>(scheduler, priority);
    co_await stream->acquire();
    if (!has_unread_page()) break;
    if (!state.chunk_read.is_empty()) {
      stream.reset();
      co_await state.chunk_read.join();
      continue;
    }
    WrittenPages pages = journal.find_needed_pages(unread_sequence);
    pages.page_count = std::min<uint64_t>(pages.page_count, end_sequence - pages.first_sequence);
    EVAC_CO_TRY(co_await run_shielded(state.chunk_read,
                                      read_back_chunk(layout, std::move(stream), journal, pages,
                                                      unread_sequence, unread_sequence)));
  }
  co_return {};
}

}  // namespace evac::store
