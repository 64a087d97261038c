#include "controller/admission.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace evac::admission_test {
namespace {

TEST(AdmissionQueueTest, RefusesWhileFullAndAdmitsAfterRelease) {
  EventLoop loop;
  AdmissionQueue queue(1, 20ms);
  Result<Semaphore::Permit> permit = loop.run(queue.admit_request());
  ASSERT_TRUE(permit);
  EXPECT_EQ(loop.run(queue.admit_request()).error().code, ErrorCode::overloaded);
  permit->reset();
  EXPECT_TRUE(loop.run(queue.admit_request()));
}

TEST(RateLimiterTest, SpacesEventsAfterTheBurstAndReservesNothingPastTheDeadline) {
  const EventLoop loop;
  RateLimiter limiter(1h, 2);
  const TimePoint deadline = get_now() + 90min;
  for (int index = 0; index < 3; ++index) {
    const TimePoint time = limiter.reserve_event(deadline);
    EXPECT_LE(time, get_now());
  }
  EXPECT_GT(limiter.reserve_event(deadline), get_now() + 50min);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(limiter.reserve_event(deadline), deadline);
  EXPECT_LE(limiter.get_backlog(), 2h);
}

}  // namespace
}  // namespace evac::admission_test
