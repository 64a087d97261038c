#include "disk/engine/migration/journal_conversion.h"

#include "disk/engine/checkpoint_builder.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

constexpr size_t kPagesPerConversionWrite = 256;

}  // namespace

Task<Result<void>> write_verified_pages(Device& device, uint64_t offset,
                                        std::vector<Buffer> pages) {
  const auto has_pages = [&](const Buffer& bytes) {
    size_t position = 0;
    return std::ranges::all_of(pages, [&](const Buffer& page) {
      return to_text(bytes.get_span().subspan(kPageSize * position++, kPageSize)) ==
             to_text(page.get_span());
    });
  };
  RetryBudget budget;
  do {
    if (!co_await device.write(offset, pages)) continue;
    const auto bytes = co_await read_until_stable(device, offset, get_total_size(pages), has_pages);
    if (bytes && has_pages(*bytes)) co_return {};
  } while (budget.consume_attempt());
  co_return make_error(device.is_dead() ? ErrorCode::io_error : ErrorCode::unavailable,
                       "cannot write the journal for the migration: offset={} page_count={}",
                       offset, pages.size());
}

Task<Result<void>> write_converted_journal(Device& device, const Layout& layout,
                                           const JournalState& state, JournalHalf half,
                                           uint32_t copy) {
  JournalTail tail{.sequence = layout.rewrite_count << 32U,
                   .map_revision = state.tail.map_revision};
  PageContents contents;
  std::vector<Buffer> pages;
  // Each page is a commit of its own, because an opening reads both copies of the last commit.
  const auto end_page = [&] {
    pages.push_back(build_tail_page(layout.uuid, tail, tail.sequence, layout.rewrite_count,
                                    std::exchange(contents, {})));
  };
  const auto append_record = [&](const JournalRecord& record) {
    if (contents.add_record(record)) return;
    end_page();
    EVAC_CHECK(contents.add_record(record));
  };
  const CheckpointBuilder builder(state.index, state.records, append_record,
                                  [](BlockKey /*key*/) { return false; });
  for (std::optional cursor = CheckpointCursor{}; cursor;) {
    const uint64_t offset = get_copy_offset(layout, half, tail.page_index, copy);
    while (cursor && pages.size() < kPagesPerConversionWrite) {
      cursor = builder.append_next_record(*cursor);
    }
    if (!cursor) {
      append_record({.type = RecordType::checkpoint_end});
      end_page();
      pages.push_back(build_end_marker(layout.uuid, tail.sequence, tail.previous_checksum));
    }
    if (tail.page_index >= layout.half_page_count) {
      co_return make_error(ErrorCode::no_space,
                           "the index of disk_uuid={} exceeds its journal's half_page_count={}",
                           layout.uuid, layout.half_page_count);
    }
    EVAC_CO_TRY(co_await write_verified_pages(device, offset, std::exchange(pages, {})));
  }
  co_return {};
}

}  // namespace evac::store
