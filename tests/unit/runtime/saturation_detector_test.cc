#include "runtime/saturation_detector.h"

#include <gtest/gtest.h>

namespace evac {
namespace {

class SaturationDetectorTest : public testing::Test {
 protected:
  /// Completes one request in each `interval` for 200 ms, and returns is_saturated.
  bool run_load(Duration interval, Duration latency, Duration idle_time_per_request) {
    for (const TimePoint end_time = now_ + 200ms; now_ < end_time;) {
      detector_.record_idle_time(idle_time_per_request);
      detector_.record_request(now_ += interval, latency);
    }
    return detector_.is_saturated(now_);
  }

  SaturationDetector detector_;
  TimePoint now_{1h};
};

TEST_F(SaturationDetectorTest, SaturationEndsShortlyAfterTheLastRequest) {
  EXPECT_FALSE(detector_.is_saturated(now_));
  EXPECT_TRUE(run_load(60us, 2ms, 5us));
  EXPECT_FALSE(detector_.is_saturated(now_ + 50ms));
}

TEST_F(SaturationDetectorTest, SaturationEndsWhenTheThreadWaitsForResponses) {
  EXPECT_TRUE(run_load(60us, 2ms, 0us));
  EXPECT_FALSE(run_load(60us, 2ms, 30us));
}

TEST_F(SaturationDetectorTest, FewConcurrentRequestsAreNotSaturation) {
  EXPECT_FALSE(run_load(500us, 2ms, 0us));
}

TEST_F(SaturationDetectorTest, FastRequestsAreNotDelayed) {
  EXPECT_FALSE(run_load(10us, 320us, 0us));
}

}  // namespace
}  // namespace evac
