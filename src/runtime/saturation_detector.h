#pragma once

#include "base/time.h"

namespace evac {

/// The longest delay of an event on a coalesced watch; see EventLoop::Watch::coalesce_events.
inline constexpr Duration kCoalescingInterval = 300us;
/// How long one call of coalesce_events lasts.
inline constexpr Duration kCoalescingDuration = 20ms;

/// Detects a saturated client: a thread with many requests in progress that rarely waits
/// for a response. Its responses queue in its sockets, so a server can delay its requests by
/// kCoalescingInterval at no cost in throughput. See journal/data-path.md.
class SaturationDetector {
 public:
  /// Records a completed request of this thread's client.
  void record_request(TimePoint end_time, Duration latency);
  /// Records time in which the thread had nothing to run.
  void record_idle_time(Duration duration) { idle_time_ += duration; }
  bool is_saturated(TimePoint now) const { return now < saturation_end_time_; }

 private:
  TimePoint window_start_time_;
  Duration idle_time_{};
  Duration latency_sum_{};
  int64_t request_count_ = 0;
  TimePoint saturation_end_time_;
};

}  // namespace evac
