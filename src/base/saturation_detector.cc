#include "base/saturation_detector.h"

#include "base/x.h"

namespace evac {
namespace {

constexpr Duration kWindow = 20ms;
constexpr int kMinimumConcurrency = 8;

}  // namespace

void SaturationDetector::record_request(TimePoint end_time, Duration latency) {
  latency_sum_ += latency;
  ++request_count_;
  const Duration elapsed = end_time - window_start_time_;
  if (elapsed < kWindow) return;
  // By Little's law, latency_sum_ / elapsed is the mean number of requests in progress.
  const bool is_saturated = XV(DELAY) && (XV(FORCE) || (idle_time_ < XV(IDLE) * elapsed / 100 &&
                            latency_sum_ >= kMinimumConcurrency * elapsed &&
                            latency_sum_ / request_count_ >= 1ms));
  *this = {};
  window_start_time_ = end_time;
  if (is_saturated) saturation_end_time_ = end_time + 2 * kWindow;
}

}  // namespace evac
