#include <gtest/gtest.h>

#include "disk/engine/journal_page.h"
#include "runtime/event_loop.h"
#include "support/store_fixture.h"

namespace evac::long_journal_test {
namespace {

/// A journal of several read chunks, with a checkpoint. An EventLoop replays it on worker threads.
class LongJournalTest : public testing::Test {
 protected:
  static constexpr uint32_t kExtentBlocks = 256;
  static constexpr uint32_t kExtentCount = 4;

  LongJournalTest() {
    StoreFixture fixture(2 * kGiB, kExtentBlocks);
    EVAC_CHECK(fixture.reopen());
    for (uint64_t counter = 1; counter <= 1800; ++counter) {
      const uint64_t number = counter * 7 % (uint64_t{kExtentCount} * kExtentBlocks);
      Block block = make_data_block(number % kExtentBlocks, counter);
      block.version = {counter * kSharedClockStep, mix_bits(1 + counter % 5)};
      if (counter % 200 == 0) block = {block.index, block.version};
      EVAC_CHECK(fixture.write(make_extent(number / kExtentBlocks), block));
      // The last writes stay unjournaled.
      if (counter < 1795) fixture.runtime.run_for(1s);
    }
    expected_state_ = describe_store(*fixture.store);
    fixture.store.reset();
    disk_ = fixture.disk;
  }

  static std::vector<uint64_t> describe_store(const BlockStore& store) {
    std::vector<uint64_t> state{store.get_usage().used_bytes};
    for (const ExtentId extent : store.list_extents()) {
      state.push_back(store.get_summary(extent).digest);
      for (const BlockInfo& block : store.get_table(extent, 0, kExtentBlocks)) {
        state.insert(state.end(), {block.index, block.version.major, block.version.minor});
      }
    }
    return state;
  }

  Task<Result<std::unique_ptr<BlockStore>>> open_store() {
    return open_block_store(std::make_unique<MemoryDevice>(disk_), {kTestClusterId, kExtentBlocks});
  }

  void expect_complete_store() {
    EventLoop loop;
    const auto store = loop.run(open_store()).value();
    EXPECT_FALSE(store->is_salvaged());
    EXPECT_EQ(describe_store(*store), expected_state_);
  }

  std::shared_ptr<MemoryDisk> disk_;
  std::vector<uint64_t> expected_state_;
};

TEST_F(LongJournalTest, ReplaysSecondCopyOfDamagedPagesInLaterChunks) {
  const store::Layout layout({.size_bytes = disk_->size_bytes});
  const auto get_offset = [&](uint32_t page_index) {
    return store::get_copy_offset(layout, {1}, page_index, 0);
  };
  ASSERT_TRUE(disk_->pages.contains(get_offset(700) / kPageSize));
  for (const uint32_t page_index : {255, 256, 300, 511}) {
    disk_->corrupt_byte(get_offset(page_index) + 20);
  }
  disk_->unreadable_pages.insert(get_offset(600) / kPageSize);
  expect_complete_store();
}

TEST_F(LongJournalTest, OpensAfterCancelledOpenings) {
  for (Duration timeout = 50us; timeout < 20ms; timeout = timeout * 3 / 2) {
    EventLoop loop;
    std::ignore = loop.run(run_with_timeout(timeout, open_store()));
  }
  expect_complete_store();
}

}  // namespace
}  // namespace evac::long_journal_test
