#include "protocol/access.h"

#include <gtest/gtest.h>

#include "protocol/method.h"
#include "runtime/event_loop.h"

namespace evac::access_test {
namespace {

TEST(CommitRateLimiterTest, LimitsEachClientSeparatelyAndOnlyForCommits) {
  const EventLoop loop;
  CommitRateLimiter limiter;
  const auto admit_request = [&](const char* role, const char* name, Method method) {
    return limiter.admit_request({.identity = PeerIdentity{role, name}},
                                 std::to_underlying(method));
  };
  int admitted_count = 0;
  const TimePoint start_time = get_now();
  for (int index = 0; index < 10 * CommitRateLimiter::kBurstSize; ++index) {
    admitted_count += admit_request(kClientRole, "a", Method::open_volume) ? 1 : 0;
    ASSERT_TRUE(admit_request(kClientRole, "a", Method::lookup_extents));
    ASSERT_TRUE(admit_request(kGatewayRole, "g", Method::open_volume));
  }
  EXPECT_GE(admitted_count, CommitRateLimiter::kBurstSize);
  EXPECT_LE(admitted_count,
            CommitRateLimiter::kBurstSize + 1 +
                CommitRateLimiter::kRequestsPerSecond * to_seconds(get_now() - start_time));
  EXPECT_TRUE(admit_request(kClientRole, "b", Method::open_volume));
}

}  // namespace
}  // namespace evac::access_test
