#include "tools/loadgen/volume_driver.h"

#include <gmock/gmock.h>

#include "support/memory_volume.h"
#include "support/virtual_runtime.h"

namespace evac::bench::volume_driver_test {
namespace {

using testing::HasSubstr;

Duration draw_delay() { return 1us * get_random().draw_below(2000); }

class VolumeDriverTest : public testing::Test {
 protected:
  VolumeDriverTest() {
    volume->before_request = [](uint64_t) -> Task<Result<void>> {
      co_await sleep_for(draw_delay());
      co_return {};
    };
    volume->after_request = []() -> Task<void> { co_await sleep_for(draw_delay()); };
  }

  Report run_workload(const Workload& workload) {
    ReportCollector collector(1s);
    collector.start(get_now(), get_wall_time());
    std::vector<std::unique_ptr<Target>> targets;
    targets.push_back(std::make_unique<VolumeTarget>(volume));
    VolumeDriver driver(
        "volume", std::move(targets), workload,
        std::make_unique<Verifier>("volume", VerificationOptions(), SequenceFloors(),
                                   get_random()(), get_now().time_since_epoch().count()),
        collector);
    runtime.run(driver.run(is_stop_requested));
    return collector.access_report([](const Report& report) { return report; });
  }

  /// Requests that arrive in the second from `start_time` on wait until it ends.
  void stall_for_one_second(TimePoint start_time) {
    volume->before_request = [start_time](uint64_t) -> Task<Result<void>> {
      if (get_now() >= start_time) co_await sleep_until(start_time + 1s);
      co_return {};
    };
  }

  VirtualRuntime runtime{1};
  std::shared_ptr<MemoryVolume> volume = std::make_shared<MemoryVolume>(9 * kBlockSize);
  std::atomic<bool> is_stop_requested = false;
};

TEST_F(VolumeDriverTest, AcceptsReorderedRequestsToHotBlock) {
  const Report report = run_workload(
      {.pattern = Pattern::hot, .read_share = 0.5, .request_size = 8 * kKiB, .duration = 3s});
  EXPECT_TRUE(report.is_successful()) << report.messages.at(0);
  EXPECT_GT(report.get_total().reads.latencies.get_count(), 10000);
  EXPECT_GT(report.get_total().writes.latencies.get_count(), 10000);
}

TEST_F(VolumeDriverTest, VerifiesBurstsOfMixedSizesWithTrims) {
  run_workload({.mode = Mode::prefill});
  const Report report = run_workload({.request_size = 2 * kBlockSize,
                                      .minimum_request_size = 4 * kKiB,
                                      .trim_share = 0.5,
                                      .burst_factor = 4,
                                      .rate = 2000});
  EXPECT_TRUE(report.is_successful()) << report.messages.at(0);
  const Statistics total = report.get_total();
  EXPECT_GT(total.unwritten_byte_count, 0);
  EXPECT_NEAR(static_cast<double>(total.reads.latencies.get_count()), 0.76 * 12500, 500);
}

TEST_F(VolumeDriverTest, VerifiesUnalignedRequests) {
  const Workload workload{.request_size = 4 * kBlockSize,
                          .minimum_request_size = 4 * kKiB,
                          .is_unaligned = true,
                          .trim_share = 0.5,
                          .rate = 2000};
  run_workload({.mode = Mode::prefill});
  EXPECT_TRUE(run_workload(workload).is_successful());
  EXPECT_TRUE(run_workload({.mode = Mode::verify}).is_successful());
  std::set<uint64_t> block_offsets;
  for (uint64_t offset = 0; offset < kGiB; offset += workload.request_size) {
    const uint64_t shift = workload.get_request_shift(offset);
    ASSERT_LE(shift + workload.get_request_size(offset), workload.request_size);
    block_offsets.insert(shift % kBlockSize);
  }
  EXPECT_EQ(block_offsets.size(), kBlockSize / (4 * kKiB));
}

TEST(WorkloadTest, MixedSizesHaveMeanOfOneBlock) {
  const Workload workload{.request_size = kMiB, .minimum_request_size = 4 * kKiB};
  std::set<size_t> sizes;
  size_t total_size = 0;
  for (uint64_t unit = 0; unit < 100'000; ++unit) {
    total_size += *sizes.insert(workload.get_request_size(unit * kMiB)).first;
  }
  EXPECT_EQ(sizes.size(), 9);
  EXPECT_NEAR(static_cast<double>(total_size) / 100'000, kBlockSize, 2 * kKiB);
}

TEST_F(VolumeDriverTest, DetectsDroppedWrites) {
  run_workload({.mode = Mode::prefill});
  volume->drops_writes = true;
  const Report report = run_workload({.duration = 100ms});
  EXPECT_FALSE(report.is_successful());
  EXPECT_EQ(report.get_total().error_count, 0);
  EXPECT_THAT(report.messages.at(0), HasSubstr("stale data"));
}

TEST_F(VolumeDriverTest, VerifiesWholePrefillWithAnotherRequestSize) {
  EXPECT_TRUE(
      run_workload({.mode = Mode::prefill, .request_size = 4 * kBlockSize}).is_successful());
  volume->bytes.back() ^= std::byte{1};
  const Statistics total = run_workload({.mode = Mode::verify}).get_total();
  EXPECT_EQ(total.reads.byte_count, 8 * kBlockSize);
  EXPECT_EQ(total.wrong_read_count, 1);
  EXPECT_EQ(total.unwritten_byte_count, 0);
}

TEST_F(VolumeDriverTest, MeasuresOpenLoopLatencyFromScheduledTime) {
  const WallTime stall_start = get_wall_time() + 2s;
  stall_for_one_second(get_now() + 2s);
  const Report report = run_workload({.read_share = 1, .rate = 200, .queue_depth = 1});
  const Statistics total = report.get_total();
  EXPECT_NEAR(static_cast<double>(total.get_operation_count()), 2000, 200);
  // A tenth of the arrivals fall into the stall, although only one request is sent during it.
  EXPECT_GT(total.reads.get_quantile(0.96), 400ms);
  EXPECT_NEAR(to_seconds(total.longest_stall), 1, 0.05);
  EXPECT_EQ(report.intervals.at(stall_start).reads.latencies.get_count(), 0);
  EXPECT_EQ(report.unsent_count, 0);
}

TEST_F(VolumeDriverTest, ReportsRequestsThatWereNotSentOrNeverCompleted) {
  stall_for_one_second(get_now());
  const Report report = run_workload(
      {.rate = 1000, .queue_depth = 4, .duration = 500ms, .completion_timeout = 100ms});
  EXPECT_EQ(report.get_total().error_count, 4);
  EXPECT_GT(report.get_total().longest_stall, 590ms);
  EXPECT_NEAR(static_cast<double>(report.unsent_count), 495, 20);
}

TEST_F(VolumeDriverTest, CountsFailedRequestsAsErrors) {
  volume->before_request = [](uint64_t) -> Task<Result<void>> {
    co_return make_error(ErrorCode::corrupt, "no intact copy");
  };
  const Report report = run_workload({.mode = Mode::verify});
  EXPECT_EQ(report.get_total().error_count, 9);
  EXPECT_EQ(report.get_total().wrong_read_count, 0);
  EXPECT_FALSE(report.is_successful());
}

TEST_F(VolumeDriverTest, FailsOnlyFinitePassWhenStopped) {
  is_stop_requested = true;
  EXPECT_TRUE(run_workload({}).is_successful());
  EXPECT_FALSE(run_workload({.mode = Mode::verify}).is_successful());
}

}  // namespace
}  // namespace evac::bench::volume_driver_test
