// Opens a disk whose metadata comes from the input, and uses the store if it is accepted. The input
// is split into pages that get valid checksums, so the fuzzer reaches the code behind them.

#include <fuzzer/FuzzedDataProvider.h>

#include "disk/engine/journal_page.h"
#include "disk/engine/slot.h"
#include "support/store_fixture.h"

namespace evac::store {
namespace {

constexpr uint32_t kExtentBlocks = 16;
constexpr Uuid kDiskUuid{3, 4};

void write_fuzzed_pages(FuzzedDataProvider& input, const Layout& layout, MemoryDisk& disk) {
  JournalTail tail;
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
      const uint32_t format_version = choice < 9 ? 1 : 2;
      if (tail.page_index == 0) tail.half.is_paired = format_version == 1;
      const Buffer page =
          choice == 6 ? build_page(PageType::journal, kDiskUuid, payload)
                      : build_journal_page(
                            kDiskUuid, {tail.sequence, tail.sequence, tail.previous_checksum},
                            {format_version, payload, input.ConsumeIntegralInRange(0U, 7U)});
      disk.pages[get_copy_offset(layout, tail.half, tail.page_index++, 0) / kPageSize] = page;
      ++tail.sequence;
      tail.previous_checksum = get_page_prefix(page).checksum;
    }
  }
}

void use_store(StoreFixture& fixture) {
  const std::vector<ExtentId> extents = fixture.store->list_extents();
  for (const ExtentId extent : extents) {
    for (const BlockInfo& info : fixture.store->get_table(extent, 0, kExtentBlocks)) {
      EVAC_CHECK(info.index < kExtentBlocks);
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
  const Superblock superblock{kFormatVersion, kTestClusterId, kDiskUuid, kMinimumDeviceSize,
                              kExtentBlocks};
  fixture.disk->pages[0] = build_page(PageType::superblock, {}, encode_value(superblock));
  FuzzedDataProvider input(data, size);
  write_fuzzed_pages(input, Layout(superblock), *fixture.disk);
  if (fixture.reopen()) use_store(fixture);
  return 0;
}
