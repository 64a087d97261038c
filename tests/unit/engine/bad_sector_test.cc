#include <gtest/gtest.h>

#include <numeric>

#include "disk/engine/journal_page.h"
#include "disk/engine/slot.h"
#include "support/store_fixture.h"

namespace evac::bad_sector_test {
namespace {

constexpr Duration kDelay = BadSectors().delay;
constexpr uint32_t kBlockCount = 64;

/// Virtual time counts the reads of bad sectors, because all other requests take under a second.
class BadSectorTest : public testing::TestWithParam<DiskModel>, protected StoreFixture {
 protected:
  BadSectorTest() : StoreFixture(64 * kMiB, kBlockCount, GetParam()) {
    EVAC_CHECK(reopen() && write_batch(extent_, make_data_blocks(0, kBlockCount, 1)));
    std::iota(indices_.begin(), indices_.end(), 0);
    start_time_ = get_now();
  }

  void damage_block(uint32_t index, Duration delay = kDelay) {
    for (const auto& [page_index, page] : disk->pages) {
      const auto header = store::parse_slot_header(store->get_uuid(), page);
      if (!header || header->key.index != index) continue;
      const BadSectors sector{.offset = (page_index + 3) * kPageSize, .delay = delay};
      ASSERT_TRUE(store->get_device().inject_faults({.bad_sectors = sector}));
    }
  }
  size_t count_readable_blocks() {
    return runtime.run(store->read_blocks(extent_, indices_, IoPriority::repair)).size();
  }
  int64_t count_failed_reads() const { return (get_now() - start_time_) / kDelay; }

  const ExtentId extent_ = make_extent(0);
  std::vector<uint32_t> indices_ = std::vector<uint32_t>(kBlockCount);
  TimePoint start_time_;
};

TEST_P(BadSectorTest, IsReadTwiceByBatchesAndCountedOnce) {
  damage_block(20);
  for (int pass = 0; pass < 3; ++pass) EXPECT_EQ(count_readable_blocks(), kBlockCount - 1);
  EXPECT_EQ(read(extent_, 20).error().code, ErrorCode::corrupt);
  ASSERT_TRUE(write(extent_, make_data_block(20, 1)));
  EXPECT_EQ(count_readable_blocks(), kBlockCount);
  EXPECT_EQ(count_failed_reads(), 2);
  EXPECT_EQ(store->get_statistics().faults.read_errors, 1);
}

TEST_P(BadSectorTest, IsCountedOnceIfItFailsFast) {
  damage_block(20, 20ms);
  EXPECT_EQ(count_readable_blocks(), kBlockCount - 1);
  EXPECT_EQ(store->get_statistics().faults.read_errors, 1);
  damage_block(50, 20ms);
  EXPECT_FALSE(read(extent_, 50));
  EXPECT_EQ(store->get_statistics().faults.read_errors, 2);
}

TEST_P(BadSectorTest, IsReadOnceByConcurrentClients) {
  damage_block(20);
  std::vector<Task<Result<Block>>> reads;
  reads.reserve(100);
  for (int count = 0; count < 100; ++count)
    reads.push_back(store->read_block(extent_, 20, IoPriority::client));
  for (const Result<Block>& block : runtime.run(wait_for_all(std::move(reads))))
    EXPECT_FALSE(block);
  EXPECT_EQ(count_readable_blocks(), kBlockCount - 1);
  EXPECT_EQ(count_failed_reads(), 1);
  EXPECT_EQ(store->get_statistics().faults.read_errors, 1);
  EXPECT_EQ(store->list_corrupt_extents(), std::vector{extent_});
}

TEST_P(BadSectorTest, IsReadAgainAtDoublingIntervalsUntilItRecovers) {
  damage_block(20);
  int slow_read_count = 0;
  while (get_now() < start_time_ + 10min) {
    const TimePoint read_time = get_now();
    ASSERT_FALSE(read(extent_, 20));
    slow_read_count += get_now() - read_time >= kDelay ? 1 : 0;
    runtime.run_for(1s);
  }
  EXPECT_EQ(slow_read_count, 5);
  EXPECT_EQ(store->get_statistics().faults.read_errors, 1);
  ASSERT_TRUE(store->get_device().inject_faults({.heal = true}));
  runtime.run_for(10min);
  EXPECT_EQ(count_readable_blocks(), kBlockCount);
  EXPECT_TRUE(store->list_corrupt_extents().empty());
}

TEST_P(BadSectorTest, IsReadAtMostTwiceByAStartWhereverItLiesInTheMetadata) {
  const uint64_t page_count = store::Layout(store->get_superblock()).get_slot_offset(0) / kPageSize;
  store.reset();
  const MemoryDisk image = *disk;
  for (uint64_t page_index = 0; page_index < page_count; ++page_index) {
    store.reset();
    *disk = image;
    faults = {.bad_page_indices = {page_index}, .bad_sector_delay = kDelay};
    start_time_ = get_now();
    ASSERT_TRUE(reopen());
    EXPECT_LE(count_failed_reads(), 2) << "page_index=" << page_index;
    ASSERT_EQ(store->get_summary(extent_).data_block_count, kBlockCount);
  }
}

TEST_P(BadSectorTest, DelaysASalvageByLessThanAMinute) {
  const store::Layout layout(store->get_superblock());
  store.reset();
  // Neither copy of the journal's third page is intact.
  faults = {.bad_page_indices = {store::get_copy_offset(layout, {0}, 2, 0) / kPageSize},
            .bad_sector_delay = kDelay};
  disk->corrupt_byte(store::get_copy_offset(layout, {0}, 2, 1));
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(store->is_salvaged());
  EXPECT_EQ(store->get_summary(extent_).data_block_count, kBlockCount);
  EXPECT_LE(count_failed_reads(), 6);
  EXPECT_LT(get_now() - start_time_, 60s);
}

INSTANTIATE_TEST_SUITE_P(Models, BadSectorTest,
                         testing::Values(DiskModel::ssd, DiskModel::nearline));

}  // namespace
}  // namespace evac::bad_sector_test
