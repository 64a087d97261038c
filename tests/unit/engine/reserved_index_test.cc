#include <gtest/gtest.h>

#include "support/store_fixture.h"

namespace evac::reserved_index_test {
namespace {

TEST(ReservedIndexTest, TrimRecordsOfOtherExtentsDoNotBlockAnExtentWithAQuota) {
  constexpr uint32_t kExtentBlocks = 64;
  StoreFixture fixture(8 * kMiB, kExtentBlocks);
  ASSERT_TRUE(fixture.reopen());
  fixture.store->set_quota(make_extent(0), kExtentBlocks);
  uint32_t extent = 1;
  for (; fixture.write(make_extent(extent), make_data_block(0, 1)); ++extent) {
    ASSERT_TRUE(fixture.write(make_extent(extent), make_zero_block(0, 2)));
  }
  ASSERT_EQ(fixture.store->get_trim_pressure(), TrimPressure::index_space);
  for (uint32_t index = 0; index < kExtentBlocks; ++index) {
    ASSERT_TRUE(fixture.write(make_extent(0), make_zero_block(index, 1)));
    ASSERT_TRUE(fixture.write(make_extent(0), make_data_block(index, 2)));
  }
}

}  // namespace
}  // namespace evac::reserved_index_test
