#include "runtime/saturation_detector.h"

namespace evac {
namespace {

constexpr Duration kWindow = 20ms;
constexpr double kMaximumIdleShare = 0.25;
constexpr double kMinimumConcurrency = 8;
/// Keeps the mean delay below a sixth of the latency.
constexpr Duration kMinimumLatency = 3 * kCoalescingInterval;

}  // namespace

void SaturationDetector::record_request(TimePoint end_time, Duration latency) {
  latency_sum_ += latency;
  ++request_count_;
  const Duration elapsed = end_time - window_start_time_;
  if (elapsed < kWindow) return;
  // By Little's law, latency_sum_ / elapsed is the mean number of requests in progress.
  const bool is_saturated = idle_time_ < kMaximumIdleShare * elapsed &&
                            latency_sum_ >= kMinimumConcurrency * elapsed &&
                            latency_sum_ / request_count_ >= kMinimumLatency;
  *this = {};
  window_start_time_ = end_time;
  if (is_saturated) saturation_end_time_ = end_time + 2 * kWindow;
}

}  // namespace evac
