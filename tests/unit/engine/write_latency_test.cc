#include <gtest/gtest.h>

#include "support/expected_failure.h"
#include "support/store_fixture.h"

namespace evac::write_latency_test {
namespace {

constexpr uint32_t kExtentBlocks = 256;
/// Of a random request to DiskModel::hdd.
constexpr Duration kServiceTime = 8500us;

/// Measures in virtual time, so the results are exact.
class WriteLatencyTest : public testing::Test, protected StoreFixture {
 protected:
  WriteLatencyTest() : StoreFixture(kGiB, kExtentBlocks, DiskModel::hdd) {
    EVAC_CHECK(reopen());
    for (const ExtentId extent : {first_extent_, second_extent_}) {
      EVAC_CHECK(write_batch(extent, make_data_blocks(0, kExtentBlocks, 1)));
    }
  }

  /// Keeps `depth` random requests in progress, and raises `longest_latency`, in service times.
  void start_load(ExtentId extent, bool is_write, int depth, Duration pause,
                  int64_t& longest_latency) {
    for (; depth > 0; --depth) tasks_.spawn(run_requests(extent, is_write, pause, longest_latency));
  }

  const ExtentId first_extent_{VolumeId{1}, 0};
  const ExtentId second_extent_{VolumeId{2}, 0};
  int64_t read_latency_ = 0;
  int64_t write_latency_ = 0;

 private:
  Task<void> run_requests(ExtentId extent, bool is_write, Duration pause,
                          int64_t& longest_latency) {
    for (const TimePoint end_time = get_now() + 10s; get_now() < end_time;) {
      co_await sleep_for(pause);
      const TimePoint start_time = get_now();
      const uint32_t index = get_random().draw_below(kExtentBlocks);
      if (is_write) {
        EXPECT_TRUE(co_await store->write_block(extent, make_data_block(index, ++counter_),
                                                IoPriority::client, SpaceClass::client));
      } else {
        EXPECT_TRUE(co_await store->read_block(extent, index, IoPriority::client));
      }
      longest_latency = std::max(longest_latency, (get_now() - start_time) / kServiceTime);
    }
  }

  uint64_t counter_ = 1;
  TaskScope tasks_;
};

TEST_F(WriteLatencyTest, WriteAndItsCommitPassThroughTheQueueOnce) {
  start_load(first_extent_, false, 8, 0s, read_latency_);
  start_load(first_extent_, true, 1, 500ms, write_latency_);
  runtime.run_for(20s);
  EXPECT_LE(write_latency_, 14);
}

TEST_F(WriteLatencyTest, BurstOfWritesPrecedesReadsOfBusyVolume) {
  // Reads yield for 24 service times, which a burst of 16 writes never takes.
  for (int round = 0; round < 25; ++round) {
    start_load(first_extent_, false, 4, 0s, read_latency_);
    start_load(second_extent_, true, 16, 2s, write_latency_);
    runtime.run_for(20s);
  }
  EXPECT_LE(write_latency_, 20);
}

TEST_F(WriteLatencyTest, BurstOf24WritesPrecedesReadsOfBusyVolume) {
  for (int round = 0; round < 25; ++round) {
    start_load(first_extent_, false, 4, 0s, read_latency_);
    start_load(second_extent_, true, 24, 2s, write_latency_);
    runtime.run_for(20s);
  }
  EXPECT_LE(write_latency_, 45);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(write_latency_, 30));
}

TEST_F(WriteLatencyTest, OverdueWritesDelayReadsOfBusyVolumeForBoundedTime) {
  start_load(first_extent_, false, 1, 0s, read_latency_);
  start_load(second_extent_, true, 64, 0s, write_latency_);
  runtime.run_for(20s);
  EXPECT_LE(read_latency_, 26);
}

TEST_F(WriteLatencyTest, OverdueWritesDoNotDelayReadsOfQuietVolume) {
  start_load(first_extent_, false, 1, 200ms, read_latency_);
  start_load(second_extent_, true, 64, 0s, write_latency_);
  runtime.run_for(20s);
  EXPECT_LE(read_latency_, 3);
}

}  // namespace
}  // namespace evac::write_latency_test
