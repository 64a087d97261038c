#include <gmock/gmock.h>

#include "support/store_fixture.h"

namespace evac::superblock_test {
namespace {

using testing::HasSubstr;

class SuperblockTest : public testing::Test, protected StoreFixture {
 protected:
  SuperblockTest() : StoreFixture(64 * kMiB, 64) {}

  void install_superblock(const store::Superblock& superblock) {
    for (const uint64_t offset : superblock.list_copy_offsets()) {
      disk->pages[offset / kPageSize] = store::build_superblock_page(superblock);
    }
  }
  Result<void> write_key_id(uint64_t number) {
    return runtime.run(store->write_key_slots({{.key_id = {0, number}}}));
  }
  uint64_t get_key_id() const { return store->get_superblock().key_slots.at(0).key_id.low; }

  const ExtentId extent_ = make_extent(0);
};

TEST_F(SuperblockTest, OpensFromAnyOneCopyAndRepairsTheOthers) {
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  const std::vector<uint64_t> offsets = store->get_superblock().list_copy_offsets();
  ASSERT_THAT(offsets, testing::ElementsAre(0, kPageSize, 64 * kMiB - kPageSize));
  for (const uint64_t intact_offset : offsets) {
    for (const uint64_t offset : offsets) {
      if (offset != intact_offset) disk->corrupt_byte(offset + 20);
    }
    ASSERT_TRUE(reopen());
    EXPECT_TRUE(has_expected_data(read(extent_, 0).value()));
    EXPECT_EQ(runtime.run(store->scrub_superblock()).damaged_count, 2);
    EXPECT_EQ(runtime.run(store->scrub_superblock()).damaged_count, 0);
  }
}

TEST_F(SuperblockTest, UsesTheNewestCopyAfterAnInterruptedRewrite) {
  ASSERT_TRUE(reopen());
  store::Superblock superblock = store->get_superblock();
  for (const uint64_t offset : superblock.list_copy_offsets()) {
    superblock.key_slots = {{.key_id = {0, ++superblock.rewrite_count}}};
    disk->pages[offset / kPageSize] = store::build_superblock_page(superblock);
    ASSERT_TRUE(reopen());
    EXPECT_EQ(get_key_id(), superblock.rewrite_count);
  }
}

TEST_F(SuperblockTest, KeepsTheLastValidCopyWhenEveryWriteIsDamaged) {
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write_key_id(1));
  intercept_request = [&](bool is_write, uint64_t offset, uint64_t /*size*/) -> Result<void> {
    if (is_write) disk->unreadable_pages.insert(offset / kPageSize);
    return is_write ? make_error(ErrorCode::io_error, "write error") : Result<void>();
  };
  EXPECT_FALSE(write_key_id(2));
  EXPECT_EQ(get_key_id(), 1);
  intercept_request = nullptr;
  ASSERT_TRUE(reopen());
  EXPECT_EQ(get_key_id(), 1);
}

TEST_F(SuperblockTest, OpensAGrownDeviceFromItsLastPage) {
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  for (const uint64_t size : {128 * kMiB, 256 * kMiB, 96 * kMiB}) {
    disk->size_bytes = size;
    ASSERT_TRUE(reopen());
    for (const uint64_t page_index : {0, 1}) disk->pages.erase(page_index);
    ASSERT_TRUE(reopen());
    EXPECT_TRUE(has_expected_data(read(extent_, 0).value()));
    EXPECT_EQ(runtime.run(store->scrub_superblock()).damaged_count, 2);
  }
  EXPECT_FALSE(store::is_superblock_page(disk->pages.at(128 * kMiB / kPageSize - 1)));
}

TEST_F(SuperblockTest, PreservesUnknownFieldsAndRefusesUnknownFeatures) {
  store::Superblock superblock = store::make_superblock(kTestClusterId, 64, 64 * kMiB);
  superblock.unknown_fields.fields = {{99, "future"}};
  MemoryDevice device(disk);
  ASSERT_TRUE(runtime.run(format_disk(device, superblock)));
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write_key_id(1));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_superblock().unknown_fields, superblock.unknown_fields);

  superblock.required_features = 0x100;
  install_superblock(superblock);
  EXPECT_THAT(reopen().error().message, HasSubstr("required_features=0x100"));
}

TEST_F(SuperblockTest, RefusesReservedFeaturesAndFieldsWithoutAWrite) {
  ASSERT_TRUE(reopen());
  std::vector<store::Superblock> superblocks(2, store->get_superblock());
  superblocks[0].spill_zones = {{0, 16}};
  superblocks[1].required_features = store::kSpillZoneFeature;
  write_request_count = 0;
  for (const store::Superblock& superblock : superblocks) {
    install_superblock(superblock);
    const Result<void> opened = reopen();
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error().message, HasSubstr("only a newer program serves"));
  }
  EXPECT_EQ(write_request_count, 0);
}

}  // namespace
}  // namespace evac::superblock_test
