#include "map/volume_layout.h"

#include <gtest/gtest.h>

#include <map>
#include <ranges>

namespace evac::volume_layout_test {
namespace {

constexpr uint32_t kExtentBlocks = 8;
constexpr uint64_t kBlockCount = 100;

VolumeLayout make_layout(uint32_t stripe_width, uint32_t unit_blocks) {
  return {ClusterRecord{.extent_blocks = kExtentBlocks},
          VolumeRecord{.stripe_width = stripe_width, .stripe_unit_blocks = unit_blocks}};
}

std::vector<VolumeLayout> list_layouts() {
  return {make_layout(0, 0), make_layout(1, 2), make_layout(2, 1), make_layout(3, 2),
          make_layout(4, kExtentBlocks)};
}

TEST(VolumeLayoutTest, UnstripedVolumeHasContiguousExtents) {
  for (const VolumeLayout& layout : {make_layout(0, 0), make_layout(1, 2)}) {
    EXPECT_FALSE(layout.is_striped());
    EXPECT_EQ(layout.locate_block(21), (BlockLocation{2, 5}));
    EXPECT_EQ(layout.find_run(21, 100), (ExtentRange{2, 5, 3}));
    EXPECT_EQ(layout.count_extents(2 * kBlockSize * kExtentBlocks + 512), 3);
  }
}

TEST(VolumeLayoutTest, StripeGroupReceivesUnitsInTurn) {
  const VolumeLayout layout = make_layout(3, 2);
  const std::map<uint64_t, BlockLocation> expected_locations = {
      {0, {0, 0}}, {1, {0, 1}},  {2, {1, 0}},  {5, {2, 1}},
      {6, {0, 2}}, {23, {2, 7}}, {24, {3, 0}}, {33, {4, 3}}};
  for (const auto& [block_number, location] : expected_locations) {
    EXPECT_EQ(layout.locate_block(block_number), location) << block_number;
  }
  EXPECT_EQ(layout.find_run(33, 100), (ExtentRange{4, 3, 1}));
  EXPECT_EQ(layout.find_run(32, 100), (ExtentRange{4, 2, 2}));
  EXPECT_EQ(layout.find_run(32, 1), (ExtentRange{4, 2, 1}));
  EXPECT_EQ(layout.count_extents(512), 3);
  EXPECT_EQ(layout.count_extents(24 * kBlockSize), 3);
  EXPECT_EQ(layout.count_extents(24 * kBlockSize + 512), 6);
}

TEST(VolumeLayoutTest, BlockNumberIsInverseOfLocation) {
  for (const VolumeLayout& layout : list_layouts()) {
    for (uint64_t block_number = 0; block_number < kBlockCount; ++block_number) {
      const BlockLocation location = layout.locate_block(block_number);
      EXPECT_LT(location.block_index, kExtentBlocks);
      EXPECT_LT(location.extent_index, layout.count_extents((block_number + 1) * kBlockSize));
      EXPECT_EQ(layout.get_block_number(location), block_number);
    }
  }
}

TEST(VolumeLayoutTest, SplitAgreesWithLocationsOfBlocks) {
  for (const VolumeLayout& layout : list_layouts()) {
    for (uint64_t first = 0; first < kBlockCount; ++first) {
      EXPECT_TRUE(layout.split_by_extent(first, 0).empty());
      std::map<uint32_t, ExtentRange> expected_ranges;
      for (uint64_t last = first; last < kBlockCount; ++last) {
        const auto [extent_index, block_index] = layout.locate_block(last);
        ++expected_ranges.try_emplace(extent_index, extent_index, block_index, 0)
              .first->second.block_count;
        ASSERT_TRUE(std::ranges::equal(layout.split_by_extent(first, last - first + 1),
                                       expected_ranges | std::views::values))
            << first << " to " << last;
      }
    }
  }
}

TEST(VolumeLayoutTest, LastExtentsEndWithVolume) {
  const VolumeLayout layout = make_layout(3, 2);
  const uint64_t size_bytes = 26 * kBlockSize + 512;
  EXPECT_EQ(layout.count_extent_blocks(2, size_bytes), kExtentBlocks);
  EXPECT_EQ(layout.count_extent_blocks(3, size_bytes), 2);
  EXPECT_EQ(layout.count_extent_blocks(4, size_bytes), 1);
  EXPECT_EQ(layout.count_extent_blocks(5, size_bytes), 0);
}

TEST(VolumeLayoutTest, ByteRangesAreSortedAndMerged) {
  const VolumeLayout layout = make_layout(3, 4);
  const std::vector<ByteRange> expected_ranges = {{0, 4 * kBlockSize},
                                                  {8 * kBlockSize, 8 * kBlockSize},
                                                  {20 * kBlockSize, 6 * kBlockSize + 512}};
  EXPECT_EQ(layout.list_byte_ranges({3, 2, 0, 5, 2}, 26 * kBlockSize + 512), expected_ranges);
}

TEST(VolumeLayoutTest, UnitMustDivideExtent) {
  const ClusterRecord cluster{.extent_blocks = kExtentBlocks};
  for (const uint32_t unit_blocks : {0U, 3U, 2 * kExtentBlocks}) {
    EXPECT_FALSE(
        VolumeLayout::is_valid(cluster, {.stripe_width = 2, .stripe_unit_blocks = unit_blocks}));
  }
}

}  // namespace
}  // namespace evac::volume_layout_test
