#include <gtest/gtest.h>

#include "support/store_fixture.h"

namespace evac::quota_test {
namespace {

constexpr uint32_t kExtentBlocks = 64;

class QuotaTest : public testing::Test, protected StoreFixture {
 protected:
  QuotaTest() : StoreFixture(64 * kMiB, kExtentBlocks) { EVAC_CHECK(reopen()); }

  /// Writes new blocks of other extents until one is refused, and returns their number.
  uint32_t fill_disk(SpaceClass space_class) {
    const uint32_t first_count = filled_count_;
    while (write(make_extent(filled_count_ / kExtentBlocks),
                 make_data_block(filled_count_ % kExtentBlocks, 1), space_class)) {
      ++filled_count_;
    }
    return filled_count_ - first_count;
  }

  uint64_t get_held_blocks() const { return store->get_usage().held_bytes / kBlockSize; }

  const ExtentId reserved_ = make_extent(100);
  uint32_t filled_count_ = 0;
};

TEST_F(QuotaTest, ExtentReachesItsQuotaOnFullDisk) {
  ASSERT_TRUE(write(reserved_, make_data_block(0, 1)));
  store->set_quota(reserved_, 40);
  EXPECT_EQ(get_held_blocks(), 39);
  fill_disk(SpaceClass::client);
  const StoreUsage usage = store->get_usage();
  EXPECT_EQ(usage.get_committed_bytes(), usage.limit_bytes[std::to_underlying(SpaceClass::client)]);
  for (uint32_t index = 0; index < 40; ++index) {
    ASSERT_TRUE(write(reserved_, make_data_block(index, 2)));
  }
  EXPECT_EQ(get_held_blocks(), 0);
  EXPECT_EQ(write(reserved_, make_data_block(40, 2)).error().code, ErrorCode::no_space);
}

TEST_F(QuotaTest, TrimmedSpaceStaysHeldUntilQuotaOrExtentIsGone) {
  store->set_quota(reserved_, 40);
  ASSERT_TRUE(write_batch(reserved_, make_data_blocks(0, 40, 1), SpaceClass::client));
  fill_disk(SpaceClass::client);
  for (uint32_t index = 0; index < 10; ++index) {
    ASSERT_TRUE(write(reserved_, make_zero_block(index, 2)));
  }
  EXPECT_EQ(fill_disk(SpaceClass::client), 0);
  store->set_quota(reserved_, 36);
  EXPECT_EQ(fill_disk(SpaceClass::client), 4);
  store->drop_extent(reserved_);
  EXPECT_EQ(fill_disk(SpaceClass::client), 36);
}

TEST_F(QuotaTest, CopyOfReservedExtentCountsOnce) {
  store->set_quota(reserved_, 40);
  const auto reservation = store->reserve_space(reserved_, 30, SpaceClass::planned_move).value();
  fill_disk(SpaceClass::client);
  const StoreUsage usage = store->get_usage();
  EXPECT_EQ(usage.get_committed_bytes(), usage.limit_bytes[std::to_underlying(SpaceClass::client)]);
  EXPECT_TRUE(write_batch(reserved_, make_data_blocks(0, 30, 1), SpaceClass::planned_move));
}

TEST_F(QuotaTest, OnlyCopyThatReplacesLostOneTakesHeldSpace) {
  store->set_quota(reserved_, kExtentBlocks);
  fill_disk(SpaceClass::repair);
  const ExtentId copied = make_extent(101);
  EXPECT_FALSE(store->reserve_space(copied, 1, SpaceClass::repair));
  EXPECT_FALSE(store->reserve_space(copied, kExtentBlocks + 1, SpaceClass::lost_copy));
  const auto reservation = store->reserve_space(copied, kExtentBlocks - 1, SpaceClass::lost_copy);
  ASSERT_TRUE(write_batch(copied, make_data_blocks(0, kExtentBlocks - 1, 1), SpaceClass::repair));
  EXPECT_TRUE(write(reserved_, make_data_block(0, 1)));
  EXPECT_EQ(write(reserved_, make_data_block(1, 1)).error().code, ErrorCode::no_space);
}

TEST_F(QuotaTest, PlannedMoveOfUnwrittenReservedExtentNeedsRoom) {
  fill_disk(SpaceClass::planned_move);
  EXPECT_TRUE(store->reserve_space(reserved_, 0, SpaceClass::planned_move));
  store->set_quota(reserved_, 1);
  EXPECT_FALSE(store->reserve_space(reserved_, 0, SpaceClass::planned_move));
}

}  // namespace
}  // namespace evac::quota_test
