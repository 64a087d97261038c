#include "controller/moves/extent_size.h"

#include <gtest/gtest.h>

namespace evac::extent_size_test {
namespace {

constexpr uint64_t kTerabyte = 1'000'000'000'000;
constexpr uint64_t kTebibyte = 1024 * kGiB;

MapState make_map(uint64_t extent_size, const std::vector<uint64_t>& disk_terabytes) {
  MapState state;
  const ClusterRecord cluster{.extent_blocks = static_cast<uint32_t>(extent_size / kBlockSize)};
  EVAC_CHECK(state.apply(encode_record(kClusterKey, cluster), Revision{1}).has_value());
  for (uint32_t number = 0; const uint64_t terabytes : disk_terabytes) {
    const DiskRecord disk{.id = DiskId{++number}, .capacity_bytes = terabytes * kTerabyte};
    EVAC_CHECK(state.apply(encode_record(make_disk_key(disk.id), disk), Revision{1}).has_value());
  }
  return state;
}

/// Returns 0 if the request is refused.
uint64_t choose_size(const MapState& state, uint64_t volume_size,
                     std::optional<uint32_t> extent_blocks = std::nullopt) {
  VolumeRecord volume{.size_bytes = volume_size};
  if (!choose_extent_size(state, extent_blocks, volume)) return 0;
  return state.get_cluster()->get_extent_blocks(volume) * kBlockSize;
}

TEST(ExtentSizeTest, GrowsWithTheVolumeUpToTheMaximum) {
  const MapState state = make_map(kGiB, {40, 40, 40});
  EXPECT_EQ(choose_size(state, kMiB), kGiB);
  EXPECT_EQ(choose_size(state, 511 * kGiB), kGiB);
  EXPECT_EQ(choose_size(state, 512 * kGiB), 2 * kGiB);
  EXPECT_EQ(choose_size(state, 4 * kTebibyte), 16 * kGiB);
  EXPECT_EQ(choose_size(state, 1024 * kTebibyte), 16 * kGiB);
}

TEST(ExtentSizeTest, IsLimitedByTheMedianDisk) {
  EXPECT_EQ(choose_size(make_map(kGiB, {2, 20, 2}), 100 * kTebibyte), kGiB);
  EXPECT_EQ(choose_size(make_map(kGiB, {20, 1, 20}), 100 * kTebibyte), 16 * kGiB);
  EXPECT_EQ(choose_size(make_map(kGiB, {}), 100 * kTebibyte), kGiB);
}

TEST(ExtentSizeTest, KeepsSmallExtentsThatTheOperatorHasConfigured) {
  EXPECT_EQ(choose_size(make_map(64 * kMiB, {20, 20, 20}), 60 * kTebibyte), 64 * kMiB);
}

TEST(ExtentSizeTest, GrowsIfTheVolumeWouldExceedTheLimitOfExtents) {
  const MapState state = make_map(4 * kMiB, {1});
  EXPECT_EQ(choose_size(state, 3 * kTebibyte), 4 * kMiB);
  EXPECT_EQ(choose_size(state, 4 * kTebibyte), 256 * kMiB);
  EXPECT_EQ(choose_size(state, 5 * kTebibyte), 512 * kMiB);
  EXPECT_EQ(choose_size(state, 4096 * kTebibyte), 16 * kGiB);
}

TEST(ExtentSizeTest, TakesARequestedPowerOfTwoFromTheClustersSizeToTheMaximum) {
  const MapState state = make_map(kMiB, {1});
  EXPECT_EQ(choose_size(state, kMiB, 16), kMiB);
  EXPECT_EQ(choose_size(state, kMiB, kMaximumExtentBlocks), 16 * kGiB);
  for (const uint32_t extent_blocks : {0U, 8U, 48U, 2 * kMaximumExtentBlocks}) {
    EXPECT_EQ(choose_size(state, kMiB, extent_blocks), 0);
  }
}

}  // namespace
}  // namespace evac::extent_size_test
