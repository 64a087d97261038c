#include "controller/moves/copy_throttle.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "base/random.h"

namespace evac {
namespace {

/// Clients whose latency is exponential, and grows with the copy rate of 300 ms earlier.
class CopyThrottleTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kDiskCount = 100;
  /// The mean wait for a copy batch on an otherwise idle link.
  static constexpr double kBatchSeconds = 0.002;

  struct Outcome {
    double p99_ratio = 0;
    double mean_rate = 0;
  };

  Outcome run_for(Duration duration) {
    LatencyHistogram total;
    double rate_sum = 0;
    for (auto tick = duration / 100ms; tick > 0; --tick) {
      const bool is_copying = observation.has_throttled_moves;
      const double copy_rate = is_copying ? std::min(rates_.front(), disk_limit) : 0;
      observation.time += 100ms;
      observation.achieved_bytes_per_second = std::min(copy_rate, link_limit);
      backlog_seconds_ =
          std::clamp(backlog_seconds_ + 0.1 * (copy_rate / link_limit - 1), 0.0, 1.0);
      const double utilization = std::min(copy_rate / link_limit, 0.95);
      observation.latencies = {};
      for (int index = 0; index < operations_per_tick; ++index) {
        const double mean_seconds = to_seconds(mean_latency) * (1 + copy_rate / doubling_rate);
        double seconds = backlog_seconds_ + draw_exponential(mean_seconds);
        if (random_.draw_bool(utilization)) {
          seconds += draw_exponential(kBatchSeconds / (1 - utilization));
        }
        const Duration latency = from_seconds(seconds);
        (random_.draw_bool(0.76) ? observation.latencies.reads : observation.latencies.writes)
            .record(latency);
        total.record(latency);
      }
      rates_.pop_front();
      rates_.push_back(throttle_.update_rate(observation));
      rate_sum += observation.achieved_bytes_per_second;
    }
    return {to_seconds(total.get_quantile(0.99)) / (to_seconds(mean_latency) * std::log(100)),
            rate_sum / static_cast<double>(duration / 100ms)};
  }

  void start_drain() {
    run_for(20s);
    observation.has_throttled_moves = true;
  }

  double get_rate() const { return rates_.back(); }

  CopyThrottle::Observation observation{.time = TimePoint(1h),
                                        .target_disk_count = kDiskCount,
                                        .target_server_count = kDiskCount / 4};
  int operations_per_tick = 330;
  Duration mean_latency = 5ms;
  /// The copy rate at which latency doubles, and the one that the disks cannot exceed.
  double doubling_rate = 20e6;
  double disk_limit = 200e6;
  /// Each disk's share of a network link, in which copies above this rate queue up.
  double link_limit = 1e15;

 private:
  double draw_exponential(double mean) { return -mean * std::log1p(-random_.draw_fraction()); }

  double backlog_seconds_ = 0;
  Random random_{GetParam()};
  CopyThrottle throttle_;
  std::deque<double> rates_ = {0, 0, 0};
};

TEST_P(CopyThrottleTest, HoldsConfiguredRatioAndUsesMostOfIt) {
  start_drain();
  for (const double ratio : {1.25, 2.0}) {
    observation.latency_ratio = ratio;
    const Outcome outcome = run_for(120s);
    EXPECT_LE(outcome.p99_ratio, ratio);
    EXPECT_GE(outcome.mean_rate, 0.5 * (ratio - 1) * doubling_rate);
  }
}

TEST_P(CopyThrottleTest, HoldsRatioFromStartWhenLinkIsBottleneck) {
  observation.target_server_count = kDiskCount / 20;
  operations_per_tick = 1100;
  doubling_rate = 1e12;
  link_limit = 3.5e6 + 1e6 * static_cast<double>(GetParam());
  start_drain();
  const Outcome outcome = run_for(60s);
  EXPECT_LE(outcome.p99_ratio, 1.25);
  EXPECT_GE(outcome.mean_rate, 0.4 * link_limit);
}

TEST_P(CopyThrottleTest, BacksOffWithinOneSecondWhenLinkSlowsDown) {
  doubling_rate = 1e12;
  disk_limit = 20e6;
  start_drain();
  run_for(10s);
  link_limit = 10e6;
  run_for(1s);
  EXPECT_LT(get_rate(), link_limit);
}

TEST_P(CopyThrottleTest, ReachesLimitOfDisksWithinFourSeconds) {
  observation.target_server_count = kDiskCount / 20;
  doubling_rate = 200e6;
  disk_limit = 20e6;
  start_drain();
  run_for(4s);
  EXPECT_GE(run_for(30s).mean_rate, 0.95 * disk_limit);
}

TEST_P(CopyThrottleTest, StartsAtLimitOfDisksWithRelaxedRatio) {
  mean_latency = 100us;
  observation.latency_ratio = 1000;
  start_drain();
  EXPECT_EQ(run_for(1s).mean_rate, disk_limit);
}

TEST_P(CopyThrottleTest, MeasuresBaselineWhenDrainIsAlreadyRunning) {
  observation.has_throttled_moves = true;
  run_for(15s);
  EXPECT_LE(run_for(120s).p99_ratio, 1.25);
}

TEST_P(CopyThrottleTest, IsNotSlowedByNoiseOfFewSamples) {
  operations_per_tick = 5;
  doubling_rate = 1e12;
  disk_limit = 20e6;
  start_drain();
  EXPECT_GE(run_for(120s).mean_rate, 0.6 * disk_limit);
}

TEST_P(CopyThrottleTest, RecoversFromRiseOfLoad) {
  start_drain();
  run_for(30s);
  mean_latency *= 3;
  run_for(15s);
  const Outcome outcome = run_for(60s);
  EXPECT_LE(outcome.p99_ratio, 1.25);
  EXPECT_GE(outcome.mean_rate, 0.1 * doubling_rate);
}

TEST_P(CopyThrottleTest, ProgressesAtSaturationAndSpeedsUpWithinTwoSeconds) {
  mean_latency = 200ms;
  doubling_rate = 0.2e6;
  start_drain();
  run_for(10s);
  const double saturated_rate = run_for(60s).mean_rate;
  EXPECT_GE(saturated_rate, 0.6 * CopyThrottle::get_minimum_rate(kDiskCount));
  EXPECT_LE(saturated_rate, 2 * CopyThrottle::get_minimum_rate(kDiskCount));

  mean_latency = 5ms;
  doubling_rate = 100e6;
  run_for(2s);
  EXPECT_GE(get_rate(), 10e6);
}

TEST_P(CopyThrottleTest, SpeedsUpWhenLoadFallsDuringProbe) {
  mean_latency = 200ms;
  doubling_rate = 0.2e6;
  start_drain();
  run_for(30s);
  while (get_rate() == 0) run_for(100ms);
  while (get_rate() > 0) run_for(100ms);
  run_for(200ms * GetParam());

  mean_latency = 5ms;
  doubling_rate = 100e6;
  run_for(1s);
  EXPECT_GE(get_rate(), 10e6);
}

TEST_P(CopyThrottleTest, KeepsBaselineAfterStallDuringProbe) {
  start_drain();
  while (get_rate() > 0) run_for(100ms);
  run_for(1s);
  mean_latency *= 20;
  run_for(300ms);
  mean_latency /= 20;
  while (get_rate() == 0) run_for(100ms);
  EXPECT_LE(run_for(4s).p99_ratio, 1.35);
}

TEST_P(CopyThrottleTest, LowersBaselineAfterFallOfLoad) {
  mean_latency = 50ms;
  start_drain();
  run_for(30s);
  mean_latency = 5ms;
  run_for(15s);
  EXPECT_LE(run_for(60s).p99_ratio, 1.25);
}

TEST_P(CopyThrottleTest, YieldsToRepairAndResumesAtOnceAfterIt) {
  start_drain();
  run_for(5s);
  const double previous_rate = get_rate();
  observation.has_unthrottled_moves = true;
  mean_latency *= 2;
  run_for(10s);
  EXPECT_EQ(get_rate(), CopyThrottle::get_minimum_rate(kDiskCount));
  observation.has_unthrottled_moves = false;
  mean_latency /= 2;
  run_for(100ms);
  EXPECT_EQ(get_rate(), previous_rate);
}

TEST_P(CopyThrottleTest, BacksOffAlthoughUnthrottledMovesRecur) {
  doubling_rate = 1e12;
  disk_limit = 20e6;
  start_drain();
  run_for(10s);
  link_limit = 10e6;
  for (int cycle = 0; cycle < 4; ++cycle) {
    observation.has_unthrottled_moves = true;
    run_for(900ms);
    observation.has_unthrottled_moves = false;
    run_for(100ms);
  }
  EXPECT_LT(get_rate(), link_limit);
}

TEST_P(CopyThrottleTest, RemovesLimitWithinTwoSecondsOfLastClientRequest) {
  start_drain();
  run_for(10s);
  EXPECT_FALSE(std::isinf(get_rate()));
  operations_per_tick = 0;
  run_for(2s);
  EXPECT_TRUE(std::isinf(get_rate()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CopyThrottleTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace evac
