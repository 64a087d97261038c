#include "base/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace evac {
namespace {

void record_waits(BusyPollPolicy& policy, int count, Duration duration) {
  for (int index = 0; index < count; ++index) policy.record_wait(duration);
}

TEST(BusyPollPolicyTest, PollsOnlyWhileWaitsAreShort) {
  BusyPollPolicy policy;
  EXPECT_FALSE(policy.expects_short_wait());
  record_waits(policy, 64, 50us);
  EXPECT_TRUE(policy.expects_short_wait());
  record_waits(policy, 1, 100ms);
  EXPECT_TRUE(policy.expects_short_wait());
  record_waits(policy, 4, 100ms);
  EXPECT_FALSE(policy.expects_short_wait());
}

TEST(BusyPollPolicyTest, DoesNotPollWhenHalfOfTheWaitsAreLong) {
  BusyPollPolicy policy;
  for (int index = 0; index < 100; ++index) {
    policy.record_wait(index % 2 == 0 ? 50us : 5000us);
    EXPECT_FALSE(policy.expects_short_wait());
  }
}

}  // namespace
}  // namespace evac
