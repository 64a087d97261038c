#include <gtest/gtest.h>

#include "support/store_fixture.h"

namespace evac::volatile_copy_test {
namespace {

constexpr uint32_t kBatchBlocks = 256;

class VolatileCopyTest : public testing::Test, protected StoreFixture {
 protected:
  VolatileCopyTest() : StoreFixture(4 * kGiB, 4096, DiskModel::nearline) { EVAC_CHECK(reopen()); }

  /// Returns when the batch is in the drive's cache, and waits for a scheduled commit.
  void start_batch(uint32_t first_index) {
    ASSERT_TRUE(store->get_records().put_record("key", std::to_string(first_index)));
    is_written_ = false;
    tasks_.spawn(copy_batch(first_index));
    for (int count = 0; count < 1000 && !is_written_; ++count) runtime.run_for(1ms);
    ASSERT_TRUE(is_written_);
  }

  Task<void> copy_batch(uint32_t first_index) {
    results_.push_back(co_await store->write_blocks(
        extent_, make_data_blocks(first_index, kBatchBlocks, 5), IoPriority::evacuation,
        SpaceClass::planned_move, [this] { is_written_ = true; }));
  }

  void cut_power() {
    tasks_.cancel_all();
    memory_device->empty_cache(0);
    ASSERT_TRUE(reopen());
  }

  void expect_block(uint32_t index, uint64_t counter) {
    const Result<Block> block = read(extent_, index);
    ASSERT_TRUE(block) << block.error().message;
    EXPECT_EQ(block->version.minor, counter);
    EXPECT_TRUE(has_expected_data(*block));
  }

  void expect_rejected_batch() {
    ASSERT_EQ(results_.size(), 1);
    ASSERT_FALSE(results_[0]);
    EXPECT_EQ(results_[0].error().code, ErrorCode::retry);
    EXPECT_EQ(store->get_summary(extent_).data_block_count, 0);
  }

  const ExtentId extent_ = make_extent(0);
  bool is_written_ = false;
  std::vector<Result<void>> results_;
  TaskScope tasks_;
};

TEST_F(VolatileCopyTest, BatchesShareOneFlushAndSurvivePowerLoss) {
  int flush_count = 0;
  memory_device->intercept_flush = [&] {
    ++flush_count;
    return Result<void>();
  };
  start_batch(0);
  start_batch(kBatchBlocks);
  EXPECT_TRUE(results_.empty());
  EXPECT_EQ(store->get_summary(extent_).data_block_count, 0);
  runtime.run_for(1s);
  ASSERT_EQ(results_.size(), 2);
  EXPECT_TRUE(results_[0] && results_[1]);
  EXPECT_EQ(flush_count, 1);
  cut_power();
  for (uint32_t index = 0; index < 2 * kBatchBlocks; ++index) expect_block(index, 5);
}

TEST_F(VolatileCopyTest, UnflushedBlockSatisfiesNoWriteAndFreesNoSlot) {
  ASSERT_TRUE(write(extent_, make_data_block(2, 1)));
  start_batch(0);
  ASSERT_TRUE(write(extent_, make_data_block(0, 5)));
  ASSERT_TRUE(write(extent_, make_data_block(1, 3)));
  ASSERT_TRUE(write(extent_, make_zero_block(1000, 1)));  // Commits the journal.
  ASSERT_TRUE(results_.empty());
  cut_power();
  expect_block(0, 5);
  expect_block(1, 3);
  expect_block(2, 1);
  EXPECT_EQ(store->get_summary(extent_).data_block_count, 3);
}

TEST_F(VolatileCopyTest, RejectsBatchAfterFailedFlush) {
  memory_device->intercept_flush = []() -> Result<void> {
    return make_error(ErrorCode::io_error, "injected flush error");
  };
  start_batch(0);
  runtime.run_for(2s);
  expect_rejected_batch();
}

TEST_F(VolatileCopyTest, RejectsBatchAfterTimeoutAlthoughFlushSucceeds) {
  start_batch(0);
  ASSERT_TRUE(store->get_device().inject_faults({.hang = Hang{30s}}));
  memory_device->empty_cache(0);
  runtime.run_for(32s);
  expect_rejected_batch();
}

TEST_F(VolatileCopyTest, RewritesSmallBatchAfterFailedFlush) {
  memory_device->intercept_flush = [flush_count = 0]() mutable -> Result<void> {
    if (++flush_count > 2) return {};
    return make_error(ErrorCode::io_error, "injected flush error");
  };
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 8, 5)));
  cut_power();
  for (uint32_t index = 0; index < 8; ++index) expect_block(index, 5);
}

TEST_F(VolatileCopyTest, ClientWriteToCopiedExtentCostsOneCommitAndWaitsForNoFlush) {
  const auto reservation = store->reserve_space(extent_, 4096, SpaceClass::planned_move);
  runtime.run_for(200ms);
  for (const bool has_unflushed_batch : {false, true}) {
    if (has_unflushed_batch) start_batch(0);
    write_request_count = 0;
    ASSERT_TRUE(write(extent_, make_data_block(4000, has_unflushed_batch ? 7 : 6)));
    EXPECT_EQ(write_request_count, 3);
    EXPECT_TRUE(results_.empty());
  }
}

}  // namespace
}  // namespace evac::volatile_copy_test
