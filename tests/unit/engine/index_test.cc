#include <gtest/gtest.h>

#include "disk/engine/migration/old_journal_decoder.h"
#include "disk/engine/slot_allocator.h"
#include "map/ballot.h"
#include "support/store_fixture.h"

namespace evac::index_test {
namespace {

std::vector<Block> make_zero_blocks(uint32_t count, uint64_t counter) {
  std::vector<Block> blocks(count);
  for (uint32_t index = 0; index < count; ++index) blocks[index] = make_zero_block(index, counter);
  return blocks;
}

TEST(SlotAllocatorTest, KeepsAnExtentOfSeveralZonesCompactWhileItGrowsAndIsRewritten) {
  constexpr uint32_t kZoneBlocks = 64;
  store::SlotAllocator allocator(store::Layout({.size_bytes = kGiB, .extent_blocks = kZoneBlocks}));
  Random random(1);
  std::vector<uint32_t> slots;
  const auto take_slot = [&](store::IndexEntry previous) {
    const uint32_t slot =
        allocator.find_first_free(allocator.select_zone(make_extent(0), slots.size(), previous));
    allocator.take_slot(slot);
    return slot;
  };
  while (slots.size() < size_t{16} * kZoneBlocks) {
    slots.push_back(take_slot({}));
    for (int count = 0; count < 10; ++count) {
      uint32_t& slot = slots[random.draw_below(slots.size())];
      allocator.free_slot(std::exchange(slot, take_slot({{0, 1}, slot})));
    }
  }
  EXPECT_LE(allocator.get_zone(std::ranges::max(slots)), 16);
}

TEST(EntryGroupTest, MatchesArrayForFieldsOfEveryWidth) {
  Random random(1);
  for (int group_count = 0; group_count < 1000; ++group_count) {
    const auto make_distribution = [&] {
      return [&random, base = random(), shift = random.draw_below(64),
              zero_bit_count = random.draw_below(20),
              value_count = uint64_t{1} << random.draw_below(8)] {
        return base + (mix_bits(base + random.draw_below(value_count)) >> shift << zero_bit_count);
      };
    };
    const std::array draw_field{make_distribution(), make_distribution(), make_distribution()};
    store::EntryGroup group;
    std::array<store::IndexEntry, store::EntryGroup::kSize> expected;
    for (int step = 0; step < 200; ++step) {
      store::IndexEntry entry{{draw_field[0](), draw_field[1]()},
                              static_cast<uint32_t>(draw_field[2]())};
      if (random.draw_bool(0.2)) entry.slot = store::kLostSlot + random.draw_below(3);
      if (random.draw_bool(0.2)) entry = {};
      const auto offset = static_cast<uint32_t>(random.draw_below(expected.size()));
      ASSERT_EQ(group.set_entry(offset, entry), std::exchange(expected[offset], entry));
    }
    std::array<store::IndexEntry, store::EntryGroup::kSize> visited;
    group = store::EntryGroup::unpack_group(group.pack_group(0)).value();
    group.visit_entries(0, [&](uint32_t offset, store::IndexEntry entry) {
      visited[offset] = entry;
      return true;
    });
    ASSERT_EQ(visited, expected);
  }
}

TEST(EntryGroupTest, StoresAgedBlocksOfSharedVolumeInNineAndAHalfBytes) {
  Random random(1);
  store::EntryGroup group;
  for (uint32_t offset = 0; offset < store::EntryGroup::kSize; ++offset) {
    const uint64_t clock = random.draw_below(Duration(365 * 24h).count() / kSharedClockStep);
    group.set_entry(offset, {{clock * kSharedClockStep, mix_bits(1 + offset % 8)},
                             static_cast<uint32_t>(random.draw_below(17408))});
  }
  EXPECT_LE(group.pack_group(0).bytes.size(), 9.5 * store::EntryGroup::kSize);
}

TEST(EntryGroupTest, UnpacksFieldsOfWholeBytes) {
  const std::array<uint8_t, 30> bytes{7, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0,
                                      0, 5, 0, 0, 0, 0, 2, 1, 3, 0, 0, 2, 1, 1, 1};
  const auto group = store::EntryGroup::unpack_group(
      store::convert_byte_group({0, 0b101, {bytes.begin(), bytes.end()}}));
  EXPECT_EQ(group.value().get_entry(0), (store::IndexEntry{{7, 9}, 5}));
  EXPECT_EQ(group.value().get_entry(2), (store::IndexEntry{{7, 9 + 257}, store::kZeroSlot}));
}

TEST(EntryGroupTest, RefusesIndexBeyondItsTable) {
  store::EntryGroup group;
  for (uint32_t offset = 0; offset < 30; ++offset) {
    group.set_entry(offset, {{1, mix_bits(1 + offset % 3)}, store::kLostSlot});
  }
  store::PackedGroup packed = group.pack_group(0);
  ASSERT_TRUE(store::EntryGroup::unpack_group(packed));
  packed.bytes.back() = 3;
  EXPECT_FALSE(store::EntryGroup::unpack_group(packed));
}

class FloorTest : public testing::Test, protected StoreFixture {
 protected:
  FloorTest() : StoreFixture(8 * kMiB, 64) { EVAC_CHECK(reopen()); }

  Result<void> raise_floor(ExtentId extent, uint64_t counter) {
    return runtime.run(store->raise_floor(extent, {1, counter}));
  }

  const ExtentId extent_ = make_extent(0);
};

TEST_F(FloorTest, ReplacesTrimRecordsAndKeepsData) {
  for (const Block& block : make_data_blocks(0, 3, 1)) ASSERT_TRUE(write(extent_, block));
  ASSERT_TRUE(write_batch(extent_, {make_zero_block(1, 2), make_zero_block(2, 9)}));
  ASSERT_TRUE(raise_floor(extent_, 5));
  ASSERT_TRUE(write(extent_, make_data_block(1, 1)));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_table(extent_, 0, 64).size(), 2);
  EXPECT_TRUE(has_expected_data(read(extent_, 0).value()));
  EXPECT_TRUE(read(extent_, 1)->data.empty());
  EXPECT_EQ(read(extent_, 1)->version.minor, 5);
  EXPECT_EQ(read(extent_, 2)->version.minor, 9);
}

TEST_F(FloorTest, BallotOfAdjacentHolesTakesOneRecord) {
  const Version ballot = make_first_ballot(Generation{2}, Revision{5});
  for (const uint32_t index : {1, 3, 2, 0}) ASSERT_TRUE(write(extent_, {index, ballot}));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->list_trimmed_extents().at(0).record_count, 1);
  EXPECT_EQ(store->get_block_info(extent_, 3).version, ballot);
  EXPECT_EQ(store->get_block_info(extent_, 4).version, Version{});
}

TEST_F(FloorTest, ListsExtentThatHasOnlyFloorUntilItIsDropped) {
  ASSERT_TRUE(raise_floor(extent_, 5));
  EXPECT_EQ(store->list_extents(), std::vector{extent_});
  EXPECT_NE(store->get_summary(extent_).digest, 0);
  store->drop_extent(extent_);
  runtime.run_for(1s);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->list_extents().empty());
}

TEST_F(FloorTest, LeavesIndexSpaceForTrimAndRepairWhenClientsHaveFilledTheirs) {
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  uint32_t extent_count = 1;
  for (; write_batch(make_extent(extent_count), make_data_blocks(0, 64, 1)); ++extent_count) {
    ASSERT_TRUE(write_batch(make_extent(extent_count), make_zero_blocks(64, 2)));
  }
  EXPECT_EQ(store->get_trim_pressure(), TrimPressure::index_space);
  EXPECT_TRUE(write(extent_, make_zero_block(0, 2)));
  EXPECT_TRUE(write_batch(make_extent(extent_count), make_zero_blocks(64, 2), SpaceClass::repair));
  EXPECT_TRUE(write_batch(make_extent(9000), make_data_blocks(0, 64, 1), SpaceClass::repair));
  EXPECT_EQ(write(make_extent(9001), make_data_block(0, 3)).error().code, ErrorCode::no_space);

  for (const TrimmedExtent& trimmed : store->list_trimmed_extents()) {
    ASSERT_TRUE(raise_floor(trimmed.extent, trimmed.highest_version.minor));
  }
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->list_trimmed_extents().empty());
  EXPECT_EQ(store->get_trim_pressure(), TrimPressure::none);
  EXPECT_TRUE(write(make_extent(9001), make_data_block(0, 3)));
}

}  // namespace
}  // namespace evac::index_test
