#include <gtest/gtest.h>

#include <numeric>

#include "disk/engine/log/write_log.h"
#include "support/expected_failure.h"
#include "support/store_fixture.h"
#include "support/storm_model.h"

namespace evac::scheduling_test {
namespace {

constexpr uint32_t kExtentBlocks = 256;
constexpr uint32_t kExtentCount = 16;

/// All times are virtual, so they are exact. Another hard disk has the server's write log.
class StoreSchedulingTest : public testing::Test, protected StoreFixture {
 protected:
  explicit StoreSchedulingTest(bool has_log = true)
      : StoreFixture(kGiB, kExtentBlocks, DiskModel::hdd) {
    if (has_log) options.write_log = &log_;
    for (std::unique_ptr<BlockStore>& host : log_hosts_) {
      auto device = std::make_unique<SimulatedDevice>(
          std::make_unique<MemoryDevice>(std::make_shared<MemoryDisk>(16 * kGiB)), model);
      host = runtime.run(format_and_open_store(std::move(device), options)).value();
    }
    EVAC_CHECK(reopen());
    store->set_log_host_eligible(false);
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
      EVAC_CHECK(write_batch(make_extent(extent), make_data_blocks(0, kExtentBlocks, 1)));
    }
    // The first writes bind the disk to the rings.
    for (; has_log && store->get_log_statistics().logged_write_count == 0; runtime.run_for(4s)) {
      rewrite_random_blocks(1);
    }
  }
  ~StoreSchedulingTest() override { store.reset(); }

  void rewrite_random_blocks(int count) {
    for (; count > 0; --count) {
      const ExtentId extent =
          make_extent(get_random().draw_below(1 + get_random().draw_below(kExtentCount)));
      ASSERT_TRUE(
          write(extent, make_data_block(get_random().draw_below(kExtentBlocks), ++counter_)));
    }
  }

  Task<void> read_repeatedly(IoPriority priority, uint32_t block_count, uint64_t& total_count) {
    std::vector<uint32_t> indices(block_count);
    std::iota(indices.begin(), indices.end(), 0);
    const ExtentId extent = make_extent(std::to_underlying(priority));
    for (;;) total_count += (co_await store->read_blocks(extent, indices, priority)).size();
  }

  /// Writes one block 500 times a second.
  void expect_hot_block_latency(Duration limit) {
    Duration longest_latency{};
    const auto write_once = [&](uint64_t counter) -> Task<void> {
      const TimePoint start_time = get_now();
      EXPECT_TRUE(co_await store->write_block(make_extent(0), make_data_block(0, counter),
                                              IoPriority::client, SpaceClass::client));
      longest_latency = std::max(longest_latency, get_now() - start_time);
    };
    TaskScope scope;
    while (counter_ < 1000) {
      scope.spawn(write_once(++counter_));
      runtime.run_for(2ms);
    }
    runtime.run_for(limit);
    EXPECT_TRUE(scope.is_empty());
    EXPECT_LT(longest_latency, limit);
  }

  uint64_t counter_ = 1;
  WriteLog log_{{.uses_hard_disks = true}};
  std::array<std::unique_ptr<BlockStore>, 2> log_hosts_;
};

class DirectSchedulingTest : public StoreSchedulingTest {
 protected:
  DirectSchedulingTest() : StoreSchedulingTest(/*has_log=*/false) {}
};

TEST_F(StoreSchedulingTest, WriteCostsAboutOneDeviceRequest) {
  write_request_count = 0;
  rewrite_random_blocks(2000);
  EXPECT_LT(write_request_count, 2100);
}

TEST_F(DirectSchedulingTest, WriteCostsOneDeviceRequestAndOneCommit) {
  write_request_count = 0;
  rewrite_random_blocks(2000);
  EXPECT_GT(write_request_count, 4000);
  EXPECT_LT(write_request_count, 6100);
}

TEST_F(StoreSchedulingTest, ReadsAgedExtentAlmostSequentially) {
  rewrite_random_blocks(5000);
  // Destaging would precede the read.
  while (store->get_log_statistics().dirty_block_count > 0) runtime.run_for(10ms);
  std::vector<uint32_t> indices(kExtentBlocks);
  std::iota(indices.begin(), indices.end(), 0);
  const TimePoint start_time = get_now();
  EXPECT_EQ(runtime.run(store->read_blocks(make_extent(0), indices, IoPriority::evacuation)).size(),
            kExtentBlocks);
  EXPECT_LT(get_now() - start_time, 150ms);  // The transfer alone takes 119 ms.
}

TEST_F(StoreSchedulingTest, LogsLongRunsOnlyWhileTheyAreRare) {
  const auto count_direct_runs = [&](Duration interval) {
    const uint64_t first_count = store->get_log_statistics().direct_write_count;
    for (int count = 0; count < 20; ++count, runtime.run_for(interval)) {
      EXPECT_TRUE(
          runtime.run(store->write_blocks(make_extent(0), make_data_blocks(0, 16, ++counter_),
                                          IoPriority::client, SpaceClass::client)));
    }
    return store->get_log_statistics().direct_write_count - first_count;
  };
  EXPECT_EQ(count_direct_runs(600ms), 0);
  EXPECT_GE(count_direct_runs(0s), 13);
}

TEST_F(StoreSchedulingTest, FirstBatchOfADrainWaitsForNoDestaging) {
  TaskScope reads;
  uint64_t block_count = 0;
  reads.spawn(read_repeatedly(IoPriority::client, 1, block_count));
  rewrite_random_blocks(1);
  while (store->get_log_statistics().dirty_block_count > 0) runtime.run_for(10ms);
  const TimePoint start_time = get_now();
  ASSERT_TRUE(runtime.run(store->write_blocks(make_extent(kExtentCount), make_data_blocks(0, 4, 1),
                                              IoPriority::evacuation, SpaceClass::planned_move)));
  EXPECT_LT(get_now() - start_time, 1500ms);
}

TEST_F(StoreSchedulingTest, PrefetchYieldsToTheReadsOfABusyVolume) {
  TaskScope prefetch;
  uint64_t block_count = 0;
  prefetch.spawn(read_repeatedly(IoPriority::client, 64, block_count));
  runtime.run_for(1s);
  // Another volume keeps two reads queued.
  const ExtentId other{VolumeId{77}, 0};
  ASSERT_TRUE(write_batch(other, make_data_blocks(0, kExtentBlocks, 1)));
  const TimePoint start_time = get_now();
  const uint64_t first_count = block_count;
  ASSERT_TRUE(runtime.run(run_concurrently(200, 2, [&](size_t number) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await store->read_block(other, number * 37 % kExtentBlocks, IoPriority::client));
    co_return {};
  })));
  // The reads alone take 1.7 s.
  EXPECT_LT(get_now() - start_time, 2800ms);
  EXPECT_GT(block_count, first_count);
}

TEST_F(StoreSchedulingTest, MergesQueuedWritesToHotBlock) { expect_hot_block_latency(40ms); }

TEST_F(DirectSchedulingTest, MergesQueuedWritesToHotBlock) { expect_hot_block_latency(100ms); }

TEST_F(StoreSchedulingTest, HotBlockLeavesTheDiskToItsExtentsCopy) {
  const ExtentId extent = make_extent(kExtentCount);
  const auto count_transferred_blocks = [&] {
    uint64_t block_count = 0;
    TaskScope copy;
    copy.spawn(read_repeatedly(IoPriority::evacuation, 64, block_count));
    runtime.run_for(5s);
    return block_count;
  };
  Duration longest_latency{};
  const auto rewrite_block = [&]() -> Task<void> {
    for (;; co_await sleep_for(300us)) {
      const TimePoint start_time = get_now();
      EXPECT_TRUE(co_await store->write_block(extent, make_data_block(0, ++counter_),
                                              IoPriority::client, SpaceClass::client));
      longest_latency = std::max(longest_latency, get_now() - start_time);
    }
  };
  const uint64_t usual_count = count_transferred_blocks();
  auto reservation = store->reserve_space(extent, kExtentBlocks, SpaceClass::repair).value();
  TaskScope scope;
  scope.spawn(rewrite_block());
  EXPECT_GT(count_transferred_blocks(), usual_count / 2);
  EXPECT_LT(longest_latency, 250ms);

  reservation.reset();
  const uint64_t initial_counter = counter_;
  runtime.run_for(1s);
  EXPECT_GT(counter_ - initial_counter, 50);
}

TEST_F(StoreSchedulingTest, PopularBlockIsNotDelayedDuringItsExtentsCopy) {
  const ExtentId extent = make_extent(kExtentCount);
  const auto reservation = store->reserve_space(extent, kExtentBlocks, SpaceClass::repair).value();
  int delayed_count = 0;
  for (int count = 0; count < 1000; ++count) {
    runtime.run_for(from_seconds(-0.09 * std::log(1 - get_random().draw_fraction())));
    const TimePoint start_time = get_now();
    ASSERT_TRUE(write(extent, make_data_block(0, ++counter_)));
    delayed_count += get_now() - start_time > 100ms ? 1 : 0;
  }
  EXPECT_LT(delayed_count, 5);
}

TEST_F(StoreSchedulingTest, ClientWaitsForAtMostOneBackgroundChunk) {
  uint64_t background_count = 0;
  TaskScope scope;
  scope.spawn(read_repeatedly(IoPriority::evacuation, 64, background_count));
  for (int count = 0; count < 100; ++count) {
    runtime.run_for(Duration(get_random().draw_below(50'000'000)));
    const TimePoint start_time = get_now();
    ASSERT_TRUE(read(make_extent(9), 0));
    EXPECT_LT(get_now() - start_time, 19ms);  // Two seeks, and five slots of transfer.
  }
  EXPECT_GT(background_count, 1000);
}

TEST_F(StoreSchedulingTest, NoClassStarvesUnderClientSaturation) {
  uint64_t client_count = 0;
  uint64_t repair_count = 0;
  uint64_t evacuation_count = 0;
  TaskScope scope;
  for (int count = 0; count < 8; ++count) {
    scope.spawn(read_repeatedly(IoPriority::client, 1, client_count));
  }
  scope.spawn(read_repeatedly(IoPriority::repair, 16, repair_count));
  scope.spawn(read_repeatedly(IoPriority::evacuation, 16, evacuation_count));
  runtime.run_for(10s);
  EXPECT_GT(client_count, 1000);  // An otherwise idle disk serves 1181.
  EXPECT_GT(evacuation_count, 64);
  EXPECT_GT(repair_count, 2 * evacuation_count);
  EXPECT_EQ(store->get_statistics().client_queue_length, 8);
}

TEST_F(StoreSchedulingTest, ServiceTimeGrowsWhileDeviceHangs) {
  for (uint32_t count = 0; count < 50; ++count)
    ASSERT_TRUE(read(make_extent(count % kExtentCount), count));
  EXPECT_NEAR(to_seconds(store->get_statistics().service_time), 0.0085, 0.001);
  ASSERT_TRUE(store->get_device().inject_faults({.latency = 10s}));
  uint64_t block_count = 0;
  TaskScope scope;
  scope.spawn(read_repeatedly(IoPriority::client, 1, block_count));
  runtime.run_for(2s);
  EXPECT_GE(store->get_statistics().service_time, 2s);
}

TEST(StormSchedulingTest, CopiesKeepClientP99WithinLatencyRatio) {
  struct Case {
    StormModelOptions options;
    double minimum_bytes_per_second;
  };
  for (auto [options, minimum_bytes_per_second] :
       {Case{{}, 15e6}, Case{{.load_factor = 0.4}, 28e6}, Case{{.load_factor = 1.3}, 7e6},
        Case{{.model = DiskModel::hdd}, 24e6}, Case{{.latency_ratio = 1.1}, 3e6},
        Case{{.load_factor = 1.3, .volume_count = 1}, 7e6}}) {
    SCOPED_TRACE(minimum_bytes_per_second);
    options.duration = 60s;
    const StormFigures before = StormModel(options).measure_phase(false);
    const StormFigures during = StormModel(options).measure_phase(true);
    EXPECT_GE(during.copy_bytes_per_second, minimum_bytes_per_second);
    EXPECT_LE(during.read_p99_ms, options.latency_ratio * before.read_p99_ms);
    EXPECT_LE(during.write_p99_ms, options.latency_ratio * before.write_p99_ms);
  }
}

TEST(StormSchedulingTest, VerifiedCopiesReachTheirRateAtTheReferenceLoad) {
  const StormModelOptions options{.duration = 120s, .has_read_back = true};
  const StormFigures before = StormModel(options).measure_phase(false);
  const StormFigures during = StormModel(options).measure_phase(true);
  EXPECT_GE(during.copy_bytes_per_second, 20.5e6);
  // Real processes need the rest of the ratio for their jitter.
  EXPECT_LE(during.read_p99_ms, 1.19 * before.read_p99_ms);
}

TEST(StormSchedulingTest, PlannedCopiesYieldToOverload) {
  const StormModelOptions options{.load_factor = 3, .duration = 30s};
  const StormFigures before = StormModel(options).measure_phase(false);
  const StormFigures during = StormModel(options).measure_phase(true);
  EXPECT_LT(during.copy_bytes_per_second, 0.5e6);
  EXPECT_LE(during.read_p99_ms, options.latency_ratio * before.read_p99_ms);
  EXPECT_LE(during.write_p99_ms, options.latency_ratio * before.write_p99_ms);
}

TEST(StormSchedulingTest, MinimumCopyShareKeepsClientP99WithinLatencyRatio) {
  const StormModelOptions options{.load_factor = 1.7, .duration = 60s};
  const StormFigures before = StormModel(options).measure_phase(false);
  const StormFigures during = StormModel(options).measure_phase(true);
  EXPECT_LE(during.read_p99_ms, options.latency_ratio * before.read_p99_ms);
  EXPECT_LE(during.write_p99_ms, options.latency_ratio * before.write_p99_ms);
}

/// The other tests have limits relative to these latencies.
TEST(StormSchedulingTest, ClientP99WithoutCopiesIsBounded) {
  const StormFigures figures = StormModel({.duration = 60s}).measure_phase(false);
  EXPECT_LE(figures.read_p99_ms, 31);
  EXPECT_LE(figures.write_p99_ms, 42);
}

TEST(StormSchedulingTest, CriticalCopyPreemptsClientsForBoundedTime) {
  const StormFigures figures =
      StormModel({.priority = IoPriority::critical, .duration = 30s}).measure_phase(true);
  EXPECT_GE(figures.copy_bytes_per_second, 25e6);
  EXPECT_LT(figures.maximum_ms, 500);
}

TEST(StormSchedulingTest, SingleCriticalCopyKeepsClientP99WithinLatencyRatio) {
  const StormModelOptions options{
      .priority = IoPriority::critical, .duration = 30s, .has_single_copy = true};
  const StormFigures before = StormModel(options).measure_phase(false);
  const StormFigures during = StormModel(options).measure_phase(true);
  EXPECT_GE(during.copy_bytes_per_second, 58e6);
  EXPECT_LE(during.read_p99_ms, 1.25 * before.read_p99_ms);
  EXPECT_LE(during.write_p99_ms, 1.25 * before.write_p99_ms);
}

TEST(StormSchedulingTest, SaturatingVolumeYieldsToQuietVolumesAndToTheMinimumCopyShare) {
  const StormFigures alone = StormModel({.duration = 30s}).measure_phase(false);
  for (const uint32_t slot_count : {1, 16}) {
    SCOPED_TRACE(slot_count);
    const StormModelOptions options{.duration = 30s, .saturating_slots = slot_count};
    const StormFigures before = StormModel(options).measure_phase(false);
    EXPECT_LE(before.read_p99_ms, 2 * alone.read_p99_ms);
    EXPECT_LE(before.write_p99_ms, 2 * alone.write_p99_ms);
    EXPECT_KNOWN_FAILURE(EXPECT_LE(before.write_p99_ms, 1.5 * alone.write_p99_ms));
    const StormFigures during = StormModel(options).measure_phase(true);
    EXPECT_GE(during.copy_bytes_per_second, 1.5e6);
    EXPECT_LE(during.read_p99_ms, 1.25 * before.read_p99_ms);
    EXPECT_LE(during.write_p99_ms, 1.25 * before.write_p99_ms);
  }
}

TEST(SolidStateSchedulingTest, OnlyClientRequestsReduceBackgroundRequestSize) {
  StoreFixture fixture(kGiB, kExtentBlocks, DiskModel::ssd);
  ASSERT_TRUE(fixture.reopen());
  std::vector<uint32_t> indices(16);
  std::iota(indices.begin(), indices.end(), 0);
  const auto count_read_requests = [&] {
    fixture.read_request_count = 0;
    fixture.runtime.run(
        fixture.store->read_blocks(make_extent(0), indices, IoPriority::evacuation));
    return fixture.read_request_count;
  };
  // The batch ends with a journal commit.
  ASSERT_TRUE(fixture.write_batch(make_extent(0), make_data_blocks(0, 16, 1)));
  EXPECT_EQ(count_read_requests(), 1);
  ASSERT_TRUE(fixture.read(make_extent(0), 0));
  EXPECT_EQ(count_read_requests(), 8);
}

}  // namespace
}  // namespace evac::scheduling_test
