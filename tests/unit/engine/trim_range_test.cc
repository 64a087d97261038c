#include <gtest/gtest.h>

#include "disk/engine/checkpoint_builder.h"
#include "disk/engine/journal_state.h"
#include "support/store_fixture.h"

namespace evac::trim_range_test {
namespace {

class TrimRangeTest : public testing::Test, protected StoreFixture {
 protected:
  static constexpr uint32_t kExtentBlocks = 16384;

  TrimRangeTest() : StoreFixture(8 * kMiB, kExtentBlocks) { EVAC_CHECK(reopen()); }

  Result<void> trim_range(ExtentId extent, uint32_t first_index, uint32_t count, uint64_t counter) {
    return runtime.run(store->trim_range(extent, first_index, count, {1, counter},
                                         IoPriority::client, SpaceClass::client));
  }

  const ExtentId extent_ = make_extent(0);
};

TEST_F(TrimRangeTest, ReplacesOlderBlocksAndHolesButKeepsNewerBlocks) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 4, 1)));
  ASSERT_TRUE(write(extent_, make_data_block(50, 9)));
  ASSERT_TRUE(trim_range(extent_, 1, 100, 5));
  ASSERT_TRUE(write(extent_, make_data_block(70, 4)));
  ASSERT_TRUE(write(extent_, make_data_block(80, 6)));
  const std::map<uint32_t, uint64_t> data_counters{{0, 1}, {50, 9}, {80, 6}};
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_TRUE(reopen());
    for (uint32_t index = 0; index <= 100; ++index) {
      const Block block = read(extent_, index).value();
      const bool has_data = data_counters.contains(index);
      ASSERT_EQ(block.version.minor, has_data ? data_counters.at(index) : 5);
      ASSERT_EQ(has_expected_data(block), has_data);
    }
    EXPECT_EQ(store->get_table(extent_, 0, kExtentBlocks).size(), 101);
    EXPECT_EQ(store->list_trimmed_extents().at(0).record_count, 3);
    ASSERT_TRUE(write_checkpoint());
  }
  ASSERT_TRUE(runtime.run(store->raise_floor(extent_, {1, 5})));
  EXPECT_EQ(store->get_table(extent_, 0, kExtentBlocks).size(), 3);
}

TEST_F(TrimRangeTest, SkipsExactlyTheNewerBlocksAtAnyPositions) {
  constexpr uint32_t kBlockCount = 6;
  for (uint32_t newer_bits = 0; newer_bits < 1U << kBlockCount; ++newer_bits) {
    const ExtentId extent = make_extent(newer_bits);
    const auto is_newer = [&](uint32_t index) { return (newer_bits >> index & 1U) != 0; };
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      if (is_newer(index)) ASSERT_TRUE(write(extent, make_zero_block(index, 9)));
    }
    ASSERT_TRUE(trim_range(extent, 0, kBlockCount, 5));
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      ASSERT_EQ(store->get_block_info(extent, index).version.minor, is_newer(index) ? 9 : 5);
    }
  }
}

TEST_F(TrimRangeTest, FreesSlots) {
  for (uint64_t counter = 1; counter < 8; counter += 2) {
    ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 64, counter)));
    ASSERT_TRUE(trim_range(extent_, 0, 64, counter + 1));
  }
}

TEST_F(TrimRangeTest, SmallestDiskHoldsTrimsOf200GiB) {
  for (uint32_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(trim_range(make_extent(index), 0, kExtentBlocks, 1));
  }
}

TEST_F(TrimRangeTest, CopyOfTheTableHasTheSameDigestAndOneRecord) {
  ASSERT_TRUE(trim_range(extent_, 0, kExtentBlocks, 1));
  for (uint32_t first_index = 0; first_index < kExtentBlocks; first_index += 256) {
    std::vector<Block> blocks;
    for (const BlockInfo& block : store->get_table(extent_, first_index, 256)) {
      blocks.push_back({block.index, block.version});
    }
    ASSERT_TRUE(write_batch(make_extent(1), blocks));
  }
  EXPECT_EQ(store->get_summary(make_extent(1)).digest, store->get_summary(extent_).digest);
  EXPECT_EQ(store->list_trimmed_extents().at(1).record_count, 1);
}

TEST_F(TrimRangeTest, TrimsThatSplitARangeLeaveIndexSpaceForData) {
  ASSERT_TRUE(trim_range(extent_, 0, kExtentBlocks, 1));
  Result<void> result;
  for (uint32_t index = 0; result; index += 4)
    result = trim_range(extent_, index, 1 + index % 3, 2);
  EXPECT_EQ(result.error().code, ErrorCode::no_space);
  ASSERT_TRUE(write(make_extent(1), make_data_block(7, 1)));
  EXPECT_TRUE(trim_range(make_extent(1), 0, kExtentBlocks, 2));
}

TEST_F(TrimRangeTest, RefusesRangeBeyondTheExtent) {
  for (const uint32_t count : {kMaximumExtentBlocks, UINT32_MAX}) {
    EXPECT_EQ(trim_range(extent_, 1, count, 1).error().code, ErrorCode::invalid_argument);
  }
  EXPECT_TRUE(trim_range(extent_, 1, 0, 1));
  EXPECT_TRUE(store->list_extents().empty());
}

TEST(TrimRangeIndexTest, KeepsTheDigestOfEachRangeEqualToThatOfItsTable) {
  constexpr uint32_t kRangeCount = 4;
  const ExtentId extent = make_extent(0);
  Random random(1);
  store::BlockIndex index;
  for (uint64_t step = 1; step <= 200; ++step) {
    const auto first = static_cast<uint32_t>(random.draw_below(uint64_t{2} * kDigestRangeBlocks));
    if (step % 50 == 0) {
      index.raise_floor(extent, {0, step - 20});
    } else if (random.draw_bool(0.7)) {
      index.set_entry({extent, first}, {{0, step}, 1});
    } else {
      const uint32_t end = first + 1 + random.draw_below(uint64_t{2} * kDigestRangeBlocks);
      index.set_trim_range(extent, {first, end, {0, step}});
    }
    std::vector<RangeDigest> ranges = index.list_range_digests(extent);
    ranges.resize(kRangeCount);
    for (const BlockInfo& block : index.get_table(extent, 0, kMaximumExtentBlocks)) {
      ranges[block.index / kDigestRangeBlocks].digest -=
          store::hash_block(block.index, block.version);
    }
    for (const RangeDigest& range : ranges) ASSERT_EQ(range.digest, 0) << "step=" << step;
  }
}

TEST(TrimRangeIndexTest, MatchesIndexOfSingleRecordsAlsoAfterACheckpoint) {
  const store::Layout layout({.size_bytes = 8 * kMiB, .extent_blocks = 256});
  const ExtentId extent = make_extent(0);
  Random random(1);
  store::BlockIndex index;
  store::BlockIndex expected;
  for (int step = 0; step < 2000; ++step) {
    const auto first = static_cast<uint32_t>(random.draw_below(200));
    const Version version{0, random.draw_below(4)};
    if (version != Version{} && random.draw_bool(0.7)) {
      const store::IndexEntry entry{version, random.draw_bool(0.5) ? 1 : store::kZeroSlot};
      for (store::BlockIndex* target : {&index, &expected})
        target->set_entry({extent, first}, entry);
    } else {
      const uint32_t end = first + 1 + random.draw_below(56);
      index.set_trim_range(extent, {first, end, version});
      for (uint32_t block = first; block < end; ++block)
        expected.set_entry({extent, block}, {version});
    }
    ASSERT_EQ(index.get_summary(extent).digest, expected.get_summary(extent).digest);
    ASSERT_EQ(encode_value(index.get_table(extent, first / 2, 99)),
              encode_value(expected.get_table(extent, first / 2, 99)));

    const store::BlockKey pending{extent, static_cast<uint32_t>(random.draw_below(256))};
    store::JournalState replayed;
    store::RecordReplay replay(replayed, layout);
    const store::CheckpointBuilder builder(
        index, replayed.records,
        [&](const store::JournalRecord& record) { ASSERT_TRUE(replay.apply_record(record)); },
        [&](store::BlockKey key) { return key == pending; });
    for (std::optional cursor = store::CheckpointCursor{}; cursor;) {
      cursor = builder.append_next_record(*cursor);
    }
    for (store::BlockKey key{extent}; key.index < 256; ++key.index) {
      ASSERT_EQ(replayed.index.get_entry(key),
                key == pending ? store::IndexEntry{} : expected.get_entry(key));
    }
  }
  index.raise_floor(extent, {0, 4});
  index.erase_extent(extent);
  EXPECT_EQ(index.get_checkpoint_size(), 0);
}

}  // namespace
}  // namespace evac::trim_range_test
