#include "disk/engine/erasure.h"

#include <gmock/gmock.h>

#include "disk/engine/page.h"
#include "support/store_fixture.h"

namespace evac::erasure_test {
namespace {

using testing::HasSubstr;

class ErasureTest : public testing::Test, protected StoreFixture {
 protected:
  ErasureTest() : StoreFixture(64 * kMiB, 64) {
    EVAC_CHECK(reopen() && write_batch(make_extent(0), make_data_blocks(0, 64, 1)));
    store.reset();
  }

  Result<void> erase_disk() {
    const auto superblock = runtime.run(store::read_superblock(device_)).value();
    return runtime.run(store::erase_device(device_, superblock.value(), [](uint64_t) {}));
  }
  int64_t count_nonzero_pages() const {
    return std::ranges::count_if(disk->pages,
                                 [](const auto& page) { return !store::is_all_zero(page.second); });
  }

  MemoryDevice device_{disk};
};

TEST_F(ErasureTest, ZeroesEveryPageDespiteTransientErrors) {
  device_.intercept_request = [](bool is_write, uint64_t, uint64_t) -> Result<void> {
    if (is_write && get_random().draw_bool(0.5))
      return make_error(ErrorCode::io_error, "write error");
    return {};
  };
  ASSERT_TRUE(erase_disk());
  EXPECT_EQ(count_nonzero_pages(), 0);
}

TEST_F(ErasureTest, KeepsTheSuperblockOfADiskWithAnUnwritablePage) {
  static constexpr uint64_t kBadOffset = 3 * kMiB;
  device_.intercept_request = [](bool is_write, uint64_t offset, uint64_t size) -> Result<void> {
    if (!is_write || kBadOffset < offset || kBadOffset >= offset + size) return {};
    return make_error(ErrorCode::io_error, "write error");
  };
  EXPECT_THAT(erase_disk().error().message, HasSubstr("4096 bytes cannot be overwritten"));
  EXPECT_LE(count_nonzero_pages(), 4);
  EXPECT_THAT(reopen().error().message, HasSubstr("partly erased"));

  device_.intercept_request = nullptr;
  ASSERT_TRUE(erase_disk());
  EXPECT_EQ(count_nonzero_pages(), 0);
}

}  // namespace
}  // namespace evac::erasure_test
