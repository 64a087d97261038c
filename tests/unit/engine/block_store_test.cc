#include <gtest/gtest.h>

#include "disk/engine/space_account.h"
#include "support/store_fixture.h"

namespace evac::block_store_test {
namespace {

constexpr uint32_t kExtentBlocks = 64;

class BlockStoreTest : public testing::Test, protected StoreFixture {
 protected:
  BlockStoreTest() : StoreFixture(64 * kMiB, kExtentBlocks) { EVAC_CHECK(reopen()); }

  /// Writes new blocks until one is refused.
  void fill_disk(SpaceClass space_class) {
    for (;; ++filled_count_) {
      const Result<void> result =
          write(make_extent(filled_count_ / kExtentBlocks),
                make_data_block(filled_count_ % kExtentBlocks, 1), space_class);
      if (result) continue;
      EXPECT_EQ(result.error().code, ErrorCode::no_space);
      return;
    }
  }

  const ExtentId extent_ = make_extent(0);
  uint32_t filled_count_ = 0;
};

TEST_F(BlockStoreTest, ReadsUnwrittenBlockAsZerosAtVersionZero) {
  const Block block = read(extent_, 3).value();
  EXPECT_EQ(block.version, Version{});
  EXPECT_TRUE(block.data.empty());
  EXPECT_TRUE(store->list_extents().empty());
}

TEST_F(BlockStoreTest, KeepsHighestVersion) {
  ASSERT_TRUE(write(extent_, make_data_block(3, 5)));
  ASSERT_TRUE(write(extent_, make_data_block(3, 4)));
  ASSERT_TRUE(write(extent_, make_zero_block(3, 2)));
  EXPECT_EQ(read(extent_, 3)->version.minor, 5);
  EXPECT_TRUE(has_expected_data(*read(extent_, 3)));
}

TEST_F(BlockStoreTest, ZeroBlockKeepsVersionAndFreesSpace) {
  ASSERT_TRUE(write(extent_, make_data_block(3, 1)));
  ASSERT_TRUE(write(extent_, make_zero_block(3, 2)));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(read(extent_, 3)->version.minor, 2);
  EXPECT_EQ(store->get_block_info(extent_, 3).state, BlockState::zero);
  EXPECT_EQ(store->get_usage().used_bytes, 0);
}

TEST_F(BlockStoreTest, LostBlockStaysCorruptAcrossRestartUntilItIsReplaced) {
  const Block block = make_data_block(3, 2);
  ASSERT_TRUE(write(extent_, make_data_block(3, 1)));
  ASSERT_TRUE(runtime.run(store->write_lost_block(extent_, 3, block.version, SpaceClass::repair)));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_block_info(extent_, 3).version, block.version);
  EXPECT_EQ(read(extent_, 3).error().code, ErrorCode::corrupt);
  ASSERT_TRUE(write(extent_, block));
  ASSERT_TRUE(runtime.run(store->write_lost_block(extent_, 3, block.version, SpaceClass::repair)));
  EXPECT_TRUE(has_expected_data(read(extent_, 3).value()));
  EXPECT_EQ(store->get_usage().used_bytes, kBlockSize);
}

TEST_F(BlockStoreTest, DataReplacesLostBlockWhoseRecordIsNotDurableYet) {
  const Block block = make_data_block(3, 2);
  ASSERT_TRUE(runtime.run(run_concurrently(2, 2, [&](size_t index) {
    return index == 0 ? store->write_lost_block(extent_, 3, block.version, SpaceClass::repair)
                      : store->write_block(extent_, block, IoPriority::client, SpaceClass::client);
  })));
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_expected_data(read(extent_, 3).value()));
}

TEST_F(BlockStoreTest, RejectsInvalidIndexAndSize) {
  EXPECT_EQ(write(extent_, make_data_block(kMaximumExtentBlocks, 1)).error().code,
            ErrorCode::invalid_argument);
  EXPECT_EQ(write(extent_, {0, {1, 1}, 0, Buffer::allocate(512)}).error().code,
            ErrorCode::invalid_argument);
  EXPECT_EQ(read(extent_, kMaximumExtentBlocks).error().code, ErrorCode::invalid_argument);
}

TEST_F(BlockStoreTest, AcceptsUnalignedBuffer) {
  Block block = make_data_block(0, 1);
  const Buffer unaligned = Buffer::allocate(kBlockSize + 8).slice(8, kBlockSize);
  std::ranges::copy(block.data.get_span(), unaligned.data());
  block.data = unaligned;
  ASSERT_TRUE(write(extent_, block));
  EXPECT_TRUE(has_expected_data(*read(extent_, 0)));
}

TEST_F(BlockStoreTest, DigestDependsOnVersionsButNotOnOrder) {
  const ExtentId other = make_extent(1);
  ASSERT_TRUE(write_batch(extent_, {make_data_block(1, 1), make_data_block(2, 2)}));
  ASSERT_TRUE(write_batch(other, {make_data_block(2, 1), make_data_block(1, 1)}));
  EXPECT_NE(store->get_summary(extent_).digest, store->get_summary(other).digest);
  ASSERT_TRUE(write(other, make_data_block(2, 2)));
  EXPECT_EQ(store->get_summary(extent_).digest, store->get_summary(other).digest);
}

TEST_F(BlockStoreTest, TableHasPhysicalOrderWithinRange) {
  ASSERT_TRUE(write_batch(extent_, {make_data_block(9, 1), make_data_block(2, 1),
                                    make_data_block(20, 1), make_data_block(5, 1)}));
  std::vector<uint32_t> indices;
  for (const BlockInfo& info : store->get_table(extent_, 3, 17)) indices.push_back(info.index);
  EXPECT_EQ(indices, (std::vector<uint32_t>{9, 5}));
}

TEST_F(BlockStoreTest, AdmitsEachSpaceClassUpToItsLimit) {
  const std::array minimum_fractions{0.81, 0.86, 0.90};
  for (const SpaceClass space_class :
       {SpaceClass::planned_move, SpaceClass::client, SpaceClass::repair}) {
    fill_disk(space_class);
    const StoreUsage usage = store->get_usage();
    EXPECT_EQ(usage.used_bytes, usage.limit_bytes[std::to_underlying(space_class)]);
    EXPECT_GT(usage.used_bytes, minimum_fractions[std::to_underlying(space_class)] * 64 * kMiB);
  }
}

TEST(SpaceLimitTest, LargeDiskKeepsRoomForGrowthAndRepairAbovePlannedMoves) {
  constexpr uint64_t kSize = 4000 * kGiB;
  const auto [planned, client, repair] =
      store::compute_space_limits(store::Layout({.size_bytes = kSize}));
  EXPECT_EQ(planned, kSize / 1000 * 860);
  EXPECT_EQ(client, kSize / 8 * 7);
  EXPECT_GT(repair, kSize / 100 * 91);
}

TEST_F(BlockStoreTest, OverwritesConcurrentlyWhenFull) {
  fill_disk(SpaceClass::repair);
  EXPECT_TRUE(runtime.run(run_concurrently(filled_count_, 100, [&](size_t number) {
    return store->write_block(make_extent(number / kExtentBlocks),
                              make_data_block(number % kExtentBlocks, 2), IoPriority::client,
                              SpaceClass::client);
  })));
}

TEST_F(BlockStoreTest, ReusesSpaceOfDroppedExtentAtOnce) {
  fill_disk(SpaceClass::repair);
  store->drop_extent(extent_);
  ASSERT_TRUE(
      write_batch(make_extent(100), make_data_blocks(0, kExtentBlocks, 1), SpaceClass::repair));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_summary(extent_).digest, 0);
}

TEST_F(BlockStoreTest, ReservationHoldsSpaceUntilConsumedOrDestroyed) {
  const ExtentId target = make_extent(100);
  auto reservation = store->reserve_space(target, 10, SpaceClass::planned_move).value();
  fill_disk(SpaceClass::client);
  EXPECT_EQ(store->reserve_space(target, 1, SpaceClass::client).error().code, ErrorCode::no_space);
  ASSERT_TRUE(write_batch(target, make_data_blocks(0, 6, 1), SpaceClass::planned_move));
  reservation.reset();
  const uint32_t count_before = filled_count_;
  fill_disk(SpaceClass::client);
  EXPECT_EQ(filled_count_ - count_before, 4);
}

TEST_F(BlockStoreTest, ZeroBlocksCannotExhaustSpaceForData) {
  Result<void> result;
  uint32_t extent = 1000;
  for (; result; ++extent) {
    std::vector<Block> blocks(kExtentBlocks);
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      blocks[index] = make_zero_block(index, 1);
    }
    result = write_batch(make_extent(extent), blocks);
  }
  EXPECT_EQ(result.error().code, ErrorCode::no_space);
  fill_disk(SpaceClass::client);
  EXPECT_EQ(store->get_usage().used_bytes, store->get_usage().limit_bytes[1]);
  // The journal still rotates, with power losses in the middle of its checkpoints.
  for (uint64_t counter = 2; counter < 400; ++counter) {
    ASSERT_TRUE(write(extent_, make_zero_block(0, counter)));
    if (counter % 7 == 0) ASSERT_TRUE(reopen());
  }
  EXPECT_EQ(store->get_table(make_extent(extent - 2), 0, kExtentBlocks).size(), kExtentBlocks);
}

TEST_F(BlockStoreTest, DropFailsIncompleteWrite) {
  ASSERT_TRUE(store->get_device().inject_faults({.latency = 10ms}));
  std::optional<Result<void>> result;
  TaskScope scope;
  scope.spawn(internal::store_result(
      store->write_block(extent_, make_data_block(0, 1), IoPriority::client, SpaceClass::client),
      result));
  runtime.run_for(1ms);
  store->drop_extent(extent_);
  runtime.run_for(1ms);
  ASSERT_TRUE(result && !*result);
  runtime.run_for(1s);
  EXPECT_TRUE(store->list_extents().empty());
}

TEST_F(BlockStoreTest, StoresMapRevisionWithDrop) {
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  store->raise_map_revision(Revision{7});
  store->raise_map_revision(Revision{5});
  store->drop_extent(extent_);
  runtime.run_for(1s);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_map_revision(), Revision{7});
  EXPECT_TRUE(store->list_extents().empty());
}

}  // namespace
}  // namespace evac::block_store_test
