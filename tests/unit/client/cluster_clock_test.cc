#include "client/cluster_clock.h"

#include <gtest/gtest.h>

#include "support/virtual_runtime.h"

namespace evac {
namespace {

TEST(ClusterClockTest, FollowsACorrectedClockButNoDelayedResponse) {
  VirtualRuntime runtime;
  ClusterClock clock;
  const auto get_offset_seconds = [&] { return (clock.estimate_time() - get_wall_time()) / 1s; };
  clock.record_time(0, get_wall_time() + 60s, get_now());
  EXPECT_EQ(get_offset_seconds(), 60);

  const TimePoint send_time = get_now();
  const WallTime controller_time = get_wall_time() + 60s;
  runtime.run_for(3s);
  clock.record_time(0, controller_time, send_time);
  EXPECT_EQ(get_offset_seconds(), 60);

  clock.record_time(0, get_wall_time() - 60s, get_now());
  EXPECT_EQ(get_offset_seconds(), 0);
}

}  // namespace
}  // namespace evac
