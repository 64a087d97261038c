#include <gtest/gtest.h>

#include "support/logged_server.h"

namespace evac::read_cache_test {
namespace {

constexpr uint32_t kCachedBlockCount = 10;
constexpr uint32_t kStoredBlockCount = 60;

/// One hard disk with a flash ring.
class ReadCacheTest : public testing::Test, protected LoggedServer {
 protected:
  ReadCacheTest() : LoggedServer(1, true) {
    read_cache_bytes = kCachedBlockCount * kBlockSize;
    restart();
    write_directly(make_data_blocks(0, kStoredBlockCount, 1));
    bind_disk(0);
    disks[0].intercept_request = [this](bool is_write, uint64_t /*offset*/, uint64_t size) {
      read_count_ += !is_write && size == store::kSlotSize ? 1 : 0;
      return Result<void>();
    };
  }

  BlockStore& get_store() { return *disks[0].store; }

  void write_directly(std::vector<Block> blocks) {
    EVAC_CHECK(runtime.run(get_store().write_blocks(make_extent(0), std::move(blocks),
                                                    IoPriority::repair, SpaceClass::client)));
  }

  /// Expects the block to have `counter`, and returns true if no device request has read it.
  bool is_read_from_cache(uint32_t index, uint64_t counter = 1,
                          IoPriority priority = IoPriority::client) {
    read_count_ = 0;
    const Block block =
        runtime.run(get_store().read_block(make_extent(0), index, priority)).value();
    EXPECT_EQ(block.version.minor, counter);
    EXPECT_TRUE(has_expected_data(block));
    return read_count_ == 0;
  }

 private:
  int read_count_ = 0;
};

TEST_F(ReadCacheTest, ServesOnlyClients) {
  EXPECT_FALSE(is_read_from_cache(0));
  EXPECT_TRUE(is_read_from_cache(0));
  EXPECT_FALSE(is_read_from_cache(0, 1, IoPriority::scrub));
  EXPECT_FALSE(is_read_from_cache(0, 1, IoPriority::evacuation));
}

TEST_F(ReadCacheTest, DirectWriteOutdatesTheBlock) {
  EXPECT_FALSE(is_read_from_cache(0));
  write_directly({make_data_block(0, 2)});
  EXPECT_FALSE(is_read_from_cache(0, 2));
  EXPECT_TRUE(is_read_from_cache(0, 2));
}

TEST_F(ReadCacheTest, LoggedWriteReplacesOnlyACachedBlock) {
  EXPECT_FALSE(is_read_from_cache(0));
  ASSERT_TRUE(write(0, make_data_block(0, 2)));
  ASSERT_TRUE(write(0, make_data_block(1, 2)));
  while (get_statistics(0).dirty_block_count > 0) runtime.run_for(10ms);
  EXPECT_TRUE(is_read_from_cache(0, 2));
  EXPECT_FALSE(is_read_from_cache(1, 2));
}

TEST_F(ReadCacheTest, DropOutdatesTheBlock) {
  EXPECT_FALSE(is_read_from_cache(0));
  get_store().drop_extent(make_extent(0));
  EXPECT_TRUE(read(0, 0)->data.empty());
}

TEST_F(ReadCacheTest, ScanDisplacesOnlyBlocksThatWereReadOnce) {
  EXPECT_FALSE(is_read_from_cache(0));
  EXPECT_TRUE(is_read_from_cache(0));
  for (uint32_t index = 1; index < kStoredBlockCount; ++index) is_read_from_cache(index);
  EXPECT_TRUE(is_read_from_cache(0));
  EXPECT_TRUE(is_read_from_cache(kStoredBlockCount - kCachedBlockCount + 1));
  EXPECT_FALSE(is_read_from_cache(kStoredBlockCount - kCachedBlockCount));
}

}  // namespace
}  // namespace evac::read_cache_test
