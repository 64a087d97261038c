#include "client/cluster_clock.h"

#include <gtest/gtest.h>

#include "support/virtual_runtime.h"

namespace evac::cluster_clock_test {
namespace {

TEST(ClusterClockTest, FollowsACorrectedClockButNoDelayedResponse) {
  VirtualRuntime runtime;
  ClusterClock clock;
  const auto get_offset_seconds = [&] { return (clock.estimate_time() - get_wall_time()) / 1s; };
  clock.record_time(0, get_wall_time() + 60s, get_now(), get_wall_time());
  EXPECT_EQ(get_offset_seconds(), 60);

  const TimePoint send_time = get_now();
  const WallTime controller_time = get_wall_time() + 60s;
  runtime.run_for(3s);
  clock.record_time(0, controller_time, send_time, get_wall_time() - 3s);
  EXPECT_EQ(get_offset_seconds(), 60);

  clock.record_time(0, get_wall_time() - 60s, get_now(), get_wall_time());
  EXPECT_EQ(get_offset_seconds(), 0);
}

TEST(ClusterClockTest, UsesTheOwnClockOnlyWithinTheUncertaintyOfTheResponses) {
  VirtualRuntime runtime;
  ClusterClock clock;
  const auto record_delayed_time = [&](Duration offset, Duration delay) {
    const TimePoint send_time = get_now();
    const WallTime controller_time = get_wall_time() + offset;
    runtime.run_for(delay);
    for (const size_t index : {0, 1})
      clock.record_time(index, controller_time, send_time, get_wall_time() - delay);
    return (clock.estimate_time() - get_wall_time()) / 1s;
  };
  EXPECT_EQ(record_delayed_time(0s, 3s), 0);
  EXPECT_EQ(record_delayed_time(-30s, 1s), -30);
  EXPECT_EQ(record_delayed_time(-30s, 9s), -30);
}

TEST(ClusterClockTest, KeepsACorrectClockAfterASuspension) {
  VirtualRuntime runtime;
  ClusterClock clock;
  // The monotonic clock has not counted the 3 s since these requests.
  const WallTime time = get_wall_time() - 3s;
  for (const size_t index : {0, 1}) clock.record_time(index, time, get_now(), time);
  EXPECT_EQ(clock.estimate_time(), get_wall_time());
}

}  // namespace
}  // namespace evac::cluster_clock_test
