#include "runtime/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace evac {
namespace {

class BusyPollPolicyTest : public testing::Test {
 protected:
  void complete_requests(Duration interval, Duration latency) {
    for (int count = 0; count < 100; ++count) policy_.record_request(now_ += interval, latency);
  }

  /// Polls for 200 ms with `cpu_share` of a core. Returns false if the policy ends that.
  bool poll_with_cpu_share(double cpu_share) {
    for (int count = 0; count < 200; ++count) {
      policy_.record_poll_hint(now_ += 1ms);
      if (!policy_.should_poll(now_)) return false;
      policy_.record_cpu_time(now_, cpu_time_ += from_seconds(cpu_share / 1000));
    }
    return true;
  }

  BusyPollPolicy policy_;
  TimePoint now_{1h};
  Duration cpu_time_{};
};

TEST_F(BusyPollPolicyTest, PollsUntilShortlyAfterTheLastSerialRequest) {
  EXPECT_FALSE(policy_.should_poll(now_));
  complete_requests(310us, 300us);
  EXPECT_TRUE(policy_.has_serial_client(now_));
  EXPECT_TRUE(policy_.should_poll(now_));
  EXPECT_FALSE(policy_.should_poll(now_ + BusyPollPolicy::kPollDuration));
}

TEST_F(BusyPollPolicyTest, DoesNotPollForConcurrentRareOrSlowRequests) {
  complete_requests(150us, 300us);
  EXPECT_FALSE(policy_.should_poll(now_));
  complete_requests(1ms, 300us);
  EXPECT_FALSE(policy_.should_poll(now_));
  complete_requests(8ms, 8ms);
  EXPECT_FALSE(policy_.should_poll(now_));
}

TEST_F(BusyPollPolicyTest, HintExpiresAndIsNotForwarded) {
  policy_.record_poll_hint(now_);
  EXPECT_TRUE(policy_.should_poll(now_));
  EXPECT_FALSE(policy_.has_serial_client(now_));
  EXPECT_FALSE(policy_.should_poll(now_ + BusyPollPolicy::kPollDuration));
}

TEST_F(BusyPollPolicyTest, SuspendsPollingWhileTheCoreIsShared) {
  EXPECT_TRUE(poll_with_cpu_share(0.95));
  EXPECT_FALSE(poll_with_cpu_share(0.5));
  now_ += 2s;
  EXPECT_TRUE(poll_with_cpu_share(0.95));
}

TEST_F(BusyPollPolicyTest, SleepIsNoEvidenceOfContention) {
  EXPECT_TRUE(poll_with_cpu_share(1));
  now_ += 1min;
  EXPECT_TRUE(poll_with_cpu_share(1));
}

}  // namespace
}  // namespace evac
