#include "controller/web/latency_baseline.h"

#include <gtest/gtest.h>

namespace evac::latency_baseline_test {
namespace {

TEST(LatencyBaselineTest, IgnoresOutliersIdlePeriodsAndSamplesThatOverlapMoves) {
  LatencyBaseline baseline;
  TimePoint time;
  const auto add_samples = [&](size_t count, const ClusterStatus& status) {
    for (size_t index = 0; index < count; ++index) baseline.add_status(time += 1s, status);
  };
  add_samples(10, {.moves_active = 1, .read_p99 = 90ms});
  add_samples(4, {.read_p99 = 90ms});
  EXPECT_EQ(baseline.get_read_p99(), 0ms);

  add_samples(20, {.read_p99 = 20ms});
  add_samples(5, {.read_p99 = 30s});
  add_samples(1000, {});
  // These moves start and end between two samples.
  for (uint64_t count = 1; count < 1000; ++count) {
    add_samples(1, {.cutovers_total = count, .read_p99 = 90ms});
  }
  EXPECT_EQ(baseline.get_read_p99(), 20ms);
  EXPECT_EQ(baseline.get_write_p99(), 0ms);

  add_samples(5 * LatencyBaseline::kSampleCount, {.read_p99 = 40ms, .write_p99 = 50ms});
  EXPECT_EQ(baseline.get_read_p99(), 40ms);
  EXPECT_EQ(baseline.get_write_p99(), 50ms);
}

}  // namespace
}  // namespace evac::latency_baseline_test
