#include <gtest/gtest.h>

#include "support/journal_damage.h"
#include "support/store_fixture.h"

namespace evac {
namespace {

/// The extent has four blocks of version 9 under kFirstJoin.
class JoinTest : public testing::Test, protected StoreFixture {
 protected:
  static constexpr ReplicaJoin kFirstJoin{Epoch{3}, Revision{30}};
  static constexpr ReplicaJoin kSecondJoin{Epoch{8}, Revision{80}};

  JoinTest() : StoreFixture(8 * kMiB, 8) {
    EVAC_CHECK(reopen());
    store->join_extent(extent_, kFirstJoin);
    EVAC_CHECK(write_batch(extent_, make_data_blocks(0, 4, 9)));
  }

  uint32_t count_data_blocks() const { return store->get_summary(extent_).data_block_count; }

  const ExtentId extent_ = make_extent(0);
};

TEST_F(JoinTest, KeepsDataOfItsJoinAcrossRestartsAndCheckpoints) {
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_TRUE(reopen());
    // A rebuilt map can have no join, or an earlier one, for a copy that it needs.
    for (const ReplicaJoin join : {kFirstJoin, ReplicaJoin{}, ReplicaJoin{Epoch{2}}, kFirstJoin}) {
      EXPECT_FALSE(store->has_former_join(extent_, join));
      store->join_extent(extent_, join);
      ASSERT_EQ(count_data_blocks(), 4);
    }
    ASSERT_TRUE(write_checkpoint());
  }
}

TEST_F(JoinTest, DropsBlocksAndFloorOfFormerJoinAfterRollback) {
  ASSERT_TRUE(runtime.run(store->raise_floor(extent_, {1, 5})));
  const MemoryDisk former_image = *disk;
  store->join_extent(extent_, kSecondJoin);
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  EXPECT_EQ(read(extent_, 0).value().version.minor, 1);
  store.reset();
  *disk = former_image;
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->has_former_join(extent_, kSecondJoin));
  EXPECT_EQ(count_data_blocks(), 4) << "a former holder keeps its copy until it joins";
  store->join_extent(extent_, kSecondJoin);
  EXPECT_EQ(store->get_summary(extent_).digest, 0);
}

TEST_F(JoinTest, SalvageKeepsOnlyTheLatestJoin) {
  store->join_extent(extent_, kSecondJoin);
  // The first slot follows those of the former join, and the second one precedes them.
  for (const uint32_t index : {2, 3}) ASSERT_TRUE(write(extent_, make_data_block(index, 1)));
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  store->join_extent(extent_, kSecondJoin);
  EXPECT_EQ(count_data_blocks(), 2);
  EXPECT_EQ(read(extent_, 3).value().version.minor, 1);
}

TEST_F(JoinTest, SalvageDiscardsFormerJoinThatItFindsFirst) {
  const MemoryDisk former_image = *disk;
  store->join_extent(extent_, kSecondJoin);
  runtime.run_for(1s);
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 5, 1)));
  for (const auto& [index, page] : former_image.pages) disk->pages[index] = page;
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(count_data_blocks(), 1);
}

TEST_F(JoinTest, DropsSalvagedBlocksIfTheLatestJoinHasWrittenNone) {
  store->join_extent(extent_, kSecondJoin);
  runtime.run_for(1s);
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  ASSERT_EQ(count_data_blocks(), 4);
  store->join_extent(extent_, kSecondJoin);
  EXPECT_EQ(count_data_blocks(), 0);
}

TEST_F(JoinTest, FailsWriteOfFormerJoinAndKeepsQuota) {
  model = DiskModel::hdd;
  ASSERT_TRUE(reopen());
  store->set_quota(extent_, 8);
  const Result<void> result =
      runtime.run(run_concurrently(2, 2, [&](size_t index) -> Task<Result<void>> {
        if (index == 0) {
          co_return co_await store->write_block(extent_, make_data_block(5, 9), IoPriority::client,
                                                SpaceClass::client);
        }
        co_await sleep_for(10us);
        store->join_extent(extent_, kSecondJoin);
        co_return {};
      }));
  EXPECT_FALSE(result);
  runtime.run_for(1s);
  EXPECT_EQ(count_data_blocks(), 0);
  EXPECT_EQ(store->get_usage().held_bytes, 8 * kBlockSize);
}

TEST_F(JoinTest, WritesNothingForUnwrittenExtents) {
  runtime.run_for(1s);
  write_request_count = 0;
  for (uint32_t index = 1; index < 10'000; ++index) {
    store->join_extent(make_extent(index), kFirstJoin);
    ASSERT_FALSE(store->has_former_join(make_extent(index), kSecondJoin));
  }
  runtime.run_for(2s);
  EXPECT_EQ(write_request_count, 0);
}

}  // namespace
}  // namespace evac
