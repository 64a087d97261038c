#include "nbd/idle_peer_check.h"

#include <gtest/gtest.h>

namespace evac::nbd::idle_peer_check_test {
namespace {

constexpr Duration kTimeLimit = 60s;

/// Returns the time at which the check succeeds, or kTimeLimit.
Duration run_check(const auto& get_state, Duration sample_interval = 10ms) {
  IdlePeerCheck check{TimePoint()};
  Duration time{};
  while (time < kTimeLimit && !check.record_sample(TimePoint() + time, get_state(time))) {
    time += sample_interval;
  }
  return time;
}

ReceiveState get_idle_state(Duration time) { return {time, time % kKeepaliveInterval}; }

TEST(IdlePeerCheckTest, SucceedsAfterTwoKeepaliveAnswers) {
  EXPECT_EQ(run_check(get_idle_state), 2s);
}

TEST(IdlePeerCheckTest, WaitsForTheRetransmissionAfterAnOutage) {
  EXPECT_GT(run_check([](Duration time) {
              return time < 10s ? ReceiveState{time, time} : get_idle_state(time);
            }),
            20s);
}

TEST(IdlePeerCheckTest, NeverSucceedsWhileInputArrivesOrIsUnread) {
  EXPECT_EQ(run_check([](Duration time) { return ReceiveState{time % 1s, time % 1s}; }),
            kTimeLimit);
  EXPECT_EQ(run_check([](Duration time) { return ReceiveState{time, time % 1s, true}; }),
            kTimeLimit);
}

TEST(IdlePeerCheckTest, TimeWithoutSamplesDoesNotCount) {
  EXPECT_EQ(run_check(get_idle_state, 5s), kTimeLimit);
}

}  // namespace
}  // namespace evac::nbd::idle_peer_check_test
