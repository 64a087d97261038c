// Opens a disk whose metadata comes from the input, and uses the store if it is accepted. The input
// is split into pages that get valid checksums, so the fuzzer reaches the code behind them.

#include <fuzzer/FuzzedDataProvider.h>

#include "disk/engine/migration/old_journal_format.h"
#include "disk/engine/slot.h"
#include "support/store_fixture.h"

namespace evac::store {
namespace {

constexpr uint32_t kExtentBlocks = 16;
constexpr Uuid kDiskUuid{3, 4};

/// Returns a page of `format_version` with a valid header, in front of `records`.
Buffer build_fuzzed_page(uint32_t format_version, const JournalTail& tail,
                         const std::string& records) {
  if (format_version == kFormatVersion) {
    return build_journal_page(kDiskUuid, {tail.sequence, tail.sequence, tail.previous_checksum},
                              {records});
  }
  const std::string header =
      encode_value(OldPageHeader{tail.sequence, tail.sequence, tail.previous_checksum});
  return format_version == 1
             ? build_page(kFormat1JournalPage, kDiskUuid, header + records)
             : build_page(kFormat2JournalPage, kDiskUuid, encode_value(header) + records);
}

void write_fuzzed_pages(FuzzedDataProvider& input, const Layout& layout, MemoryDisk& disk) {
  JournalTail tail;
  const auto write_at_tail = [&](const Buffer& page) {
    const uint64_t offset = layout.format_version == 1
                                ? layout.get_journal_offset(tail.half.index, tail.page_index)
                                : get_copy_offset(layout, tail.half, tail.page_index, 0);
    disk.pages[offset / kPageSize] = page;
  };
  while (input.remaining_bytes() > 0) {
    const auto choice = input.ConsumeIntegralInRange(0, 15);
    const std::string payload = input.ConsumeRandomLengthString(1024);
    if (choice == 0) {
      disk.pages[0] = build_page(PageType::superblock, {}, payload);
    } else if (choice < 5) {
      const uint64_t offset = layout.get_slot_offset(input.ConsumeIntegralInRange(0U, 7U));
      disk.pages[offset / kPageSize] = build_page(PageType::slot_header, kDiskUuid, payload);
    } else if (choice == 5 || tail.page_index == layout.half_page_count) {
      tail.half.index ^= 1U;
      tail.page_index = 0;
    } else {
      const Buffer page = choice == 6 ? build_page(PageType::journal, kDiskUuid, payload)
                                      : build_fuzzed_page(layout.format_version, tail, payload);
      write_at_tail(page);
      ++tail.page_index;
      ++tail.sequence;
      tail.previous_checksum = get_page_prefix(page).checksum;
      write_at_tail(build_end_marker(kDiskUuid, tail.sequence, tail.previous_checksum));
    }
  }
}

void use_store(StoreFixture& fixture) {
  const std::vector<ExtentId> extents = fixture.store->list_extents();
  for (const ExtentId extent : extents) {
    for (const BlockInfo& info : fixture.store->get_table(extent, 0, UINT32_MAX)) {
      EVAC_CHECK(info.index < kMaximumExtentBlocks);
      const Result<Block> block = fixture.read(extent, info.index);
      EVAC_CHECK(block ? block->version == info.version : block.error().code == ErrorCode::corrupt);
    }
  }
  if (!extents.empty()) fixture.store->drop_extent(extents.front());
  const ExtentId extent = extents.empty() ? make_extent(0) : extents.front();
  if (fixture.write(extent, make_data_block(0, 1))) {
    EVAC_CHECK(has_expected_data(fixture.read(extent, 0).value()));
  }
}

}  // namespace
}  // namespace evac::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace evac;
  using namespace evac::store;
  StoreFixture fixture(kMinimumDeviceSize, kExtentBlocks);
  FuzzedDataProvider input(data, size);
  const Superblock superblock{input.ConsumeIntegralInRange(kFirstFormatVersion, kFormatVersion),
                              kTestClusterId, kDiskUuid, kMinimumDeviceSize, kExtentBlocks};
  fixture.disk->pages[0] = build_page(PageType::superblock, {}, encode_value(superblock));
  write_fuzzed_pages(input, Layout(superblock), *fixture.disk);
  if (fixture.reopen()) use_store(fixture);
  return 0;
}
