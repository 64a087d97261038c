#include <gtest/gtest.h>

#include "support/journal_damage.h"
#include "support/store_fixture.h"

namespace evac {
namespace {

/// Block 0 has version 1.1, in slot 0.
class VersionChangeTest : public testing::Test, protected StoreFixture {
 protected:
  VersionChangeTest() : StoreFixture(8 * kMiB, 128) {
    EVAC_CHECK(reopen() && write(extent_, make_data_block(0, 1)));
  }

  Result<void> change_version(uint32_t index, uint64_t stored_counter, uint64_t new_counter) {
    return runtime.run(
        store->change_version(extent_, index, {1, stored_counter}, {1, new_counter}));
  }

  void expect_block(uint32_t index, uint64_t counter, uint64_t written_counter) {
    Block block = read(extent_, index).value_or(Block());
    EXPECT_EQ(std::exchange(block.version.minor, written_counter), counter);
    EXPECT_TRUE(has_expected_data(block));
  }

  void expect_conflict(uint32_t index, uint64_t stored_counter, uint64_t new_counter) {
    const Result<void> result = change_version(index, stored_counter, new_counter);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::conflict);
  }

  const ExtentId extent_ = make_extent(0);
  const store::Layout layout_{{.size_bytes = 8 * kMiB}};
};

TEST_F(VersionChangeTest, KeepsContentsAndWritesNoSlotAcrossRestartsAndCheckpoints) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(1, 63, 1)));
  intercept_request = [&](bool is_write, uint64_t offset, uint64_t /*size*/) {
    EXPECT_FALSE(is_write && offset >= layout_.get_slot_offset(0));
    return Result<void>();
  };
  for (uint64_t counter = 2; counter <= 3; ++counter) {
    ASSERT_TRUE(change_version(40, counter - 1, counter));
    expect_block(40, counter, 1);
    ASSERT_TRUE(reopen());
    expect_block(40, counter, 1);
    ASSERT_TRUE(write_checkpoint() && reopen());
    expect_block(40, counter, 1);
  }
}

TEST_F(VersionChangeTest, SucceedsForEveryBlockOfAFullDiskWithAFullIndex) {
  uint32_t block_count = 1;
  while (write(extent_, make_data_block(block_count, 1), SpaceClass::repair)) ++block_count;
  for (uint32_t extent = 1; write(make_extent(extent), make_zero_block(0, 1)); ++extent) {
  }
  for (uint32_t index = 0; index < block_count; ++index) {
    ASSERT_TRUE(change_version(index, 1, UINT64_MAX));
  }
  ASSERT_TRUE(runtime.run(store->change_version(extent_, block_count, {}, {1, 2})));
  EXPECT_EQ(store->get_block_info(extent_, block_count).version.minor, 2);
}

TEST_F(VersionChangeTest, RefusesOtherOrCorruptContentsAndYieldsToNewerWrite) {
  expect_conflict(0, 2, 3);
  expect_conflict(1, 1, 3);
  disk->corrupt_byte(layout_.get_slot_offset(0) + 10000);
  ASSERT_FALSE(read(extent_, 0));
  expect_conflict(0, 1, 3);
  ASSERT_TRUE(write(extent_, make_data_block(0, 4)));
  EXPECT_TRUE(change_version(0, 1, 3));
  expect_block(0, 4, 4);
}

TEST_F(VersionChangeTest, DetectsOlderSlotThatALostWriteHasLeft) {
  const MemoryDisk first_image = *disk;
  for (const uint64_t counter : {2, 3}) ASSERT_TRUE(write(extent_, make_data_block(0, counter)));
  ASSERT_TRUE(change_version(0, 3, 4));
  for (const auto& [index, page] : first_image.pages) {
    if (index >= layout_.get_slot_offset(0) / kPageSize) disk->pages[index] = page;
  }
  EXPECT_FALSE(read(extent_, 0));
  ASSERT_TRUE(write(extent_, make_data_block(0, 4)));
  expect_block(0, 4, 4);
}

TEST_F(VersionChangeTest, SalvageFindsTheContentsAtTheirWrittenVersion) {
  ASSERT_TRUE(change_version(0, 1, 2));
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
  expect_block(0, 1, 1);
}

}  // namespace
}  // namespace evac
