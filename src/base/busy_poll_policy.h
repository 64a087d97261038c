#pragma once

#include "base/time.h"

namespace evac {

/// Decides whether an event loop polls for a moment before it sleeps. Waking a thread costs tens of
/// microseconds of latency and of both sides' CPU time, which polling saves if the wait is short.
/// See journal/data-path.md.
class BusyPollPolicy {
 public:
  /// The longest that one wait polls.
  static constexpr Duration kPollLimit = 250us;

  /// True if at least three quarters of the recent waits ended within kPollLimit.
  bool expects_short_wait() const { return short_share_ >= 0.75; }
  void record_wait(Duration duration) {
    short_share_ += ((duration <= kPollLimit ? 1 : 0) - short_share_) / 16;
  }

 private:
  /// An exponentially weighted average.
  double short_share_ = 0;
};

/// Detects that other threads compete for the calling thread's core, where polling delays them.
class ContentionDetector {
 public:
  /// Samples the thread's involuntary context switches at most every 20 ms.
  bool is_contended(TimePoint now);

 private:
  TimePoint sample_time_;
  int64_t preemption_count_ = 0;
  bool is_contended_ = false;
};

}  // namespace evac
