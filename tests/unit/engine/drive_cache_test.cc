#include <gtest/gtest.h>

#include <numeric>

#include "support/expected_failure.h"
#include "support/store_fixture.h"

namespace evac::drive_cache_test {
namespace {

constexpr uint32_t kExtentBlocks = 256;
/// That of a disk of 16 GiB.
constexpr uint64_t kCacheBytes = 4 * kMiB;

class DriveCacheTest : public testing::Test, protected StoreFixture {
 protected:
  DriveCacheTest() : StoreFixture(16 * kGiB, kExtentBlocks, DiskModel::hdd) {
    EVAC_CHECK(reopen());
  }

  /// Returns the mark of a read-back that follows the copy.
  ReadBackMark copy_blocks(uint32_t block_count) {
    EVAC_CHECK(write_batch(make_extent(0), make_data_blocks(0, block_count, 1)));
    return runtime.run(store->start_read_back()).value();
  }
  bool is_cached(uint32_t index, ReadBackMark mark) const {
    return store->has_cached_block(make_extent(0), std::array{VersionAddress{index}}, mark);
  }
};

TEST_F(DriveCacheTest, EvictsSmallCopyByReadingOtherSlots) {
  const ReadBackMark mark = copy_blocks(2);
  EXPECT_TRUE(is_cached(0, mark));
  const uint64_t copy_end = store::Layout(store->get_superblock()).get_slot_offset(2);
  intercept_request = [&](bool /*is_write*/, uint64_t offset, uint64_t /*size*/) {
    EXPECT_GE(offset, copy_end);
    return Result<void>();
  };
  read_byte_count = 0;
  runtime.run(store->evict_drive_cache(mark, IoPriority::evacuation));
  EXPECT_GE(read_byte_count, kCacheBytes);
  EXPECT_LT(read_byte_count, kCacheBytes + 2 * kMiB);
  EXPECT_FALSE(is_cached(0, mark));
}

TEST_F(DriveCacheTest, LargeCopyEvictsItself) {
  const ReadBackMark mark = copy_blocks(kExtentBlocks);
  EXPECT_FALSE(is_cached(0, mark));
  EXPECT_TRUE(is_cached(kExtentBlocks - 1, mark));
  EXPECT_TRUE(store->is_on_medium(make_extent(0), {0}));
  EXPECT_FALSE(store->is_on_medium(make_extent(0), {kExtentBlocks - 1}));
  std::vector<VersionAddress> addresses;
  addresses.reserve(kExtentBlocks / 2);
  for (uint32_t index = 0; index < kExtentBlocks / 2; ++index) addresses.push_back({index});
  EXPECT_EQ(runtime.run(store->read_back_blocks(make_extent(0), addresses, IoPriority::evacuation)),
            std::vector(addresses.size(), true));
  EXPECT_FALSE(is_cached(kExtentBlocks - 1, mark));
  read_byte_count = 0;
  runtime.run(store->evict_drive_cache(mark, IoPriority::evacuation));
  EXPECT_EQ(read_byte_count, 0);
}

/// The parameter is true if only writes displace a write from the drive's cache.
class EvictionPolicyTest : public DriveCacheTest, public testing::WithParamInterface<bool> {};

TEST_P(EvictionPolicyTest, ReadBackFindsAnUnreadableSector) {
  const ReadBackMark mark = copy_blocks(1);
  const uint64_t bad_offset = store::Layout(store->get_superblock()).get_slot_offset(1) - 1;
  uint64_t displaced_bytes = 0;
  intercept_request = [&](bool is_write, uint64_t offset, uint64_t size) -> Result<void> {
    if (!is_write && offset <= bad_offset && bad_offset < offset + size &&
        displaced_bytes >= kCacheBytes) {
      return make_error(ErrorCode::io_error, "offset={} is unreadable", bad_offset);
    }
    if (is_write || !GetParam()) displaced_bytes += size;
    return {};
  };
  runtime.run(store->evict_drive_cache(mark, IoPriority::evacuation));
  const std::vector<bool> is_intact = runtime.run(
      store->read_back_blocks(make_extent(0), {VersionAddress{0}}, IoPriority::evacuation));
  if (GetParam()) {
    EXPECT_KNOWN_FAILURE(EXPECT_EQ(is_intact, std::vector{false}));
  } else {
    EXPECT_EQ(is_intact, std::vector{false});
  }
}

INSTANTIATE_TEST_SUITE_P(KeepsWrites, EvictionPolicyTest, testing::Bool());

}  // namespace
}  // namespace evac::drive_cache_test
