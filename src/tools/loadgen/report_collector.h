#pragma once

#include <mutex>

#include "tools/loadgen/report.h"

namespace evac::bench {

/// Gathers the results of all threads into one report. Thread-safe after `start`.
class ReportCollector {
 public:
  explicit ReportCollector(Duration interval) : interval_(interval) { report_.interval = interval; }

  /// Ties the monotonic clock to calendar time, so that a clock step does not affect the report.
  void start(TimePoint now, WallTime wall_time) {
    start_time_ = now;
    report_.start_time = report_.end_time = start_wall_time_ = wall_time;
  }

  WallTime to_wall_time(TimePoint time) const { return start_wall_time_ + (time - start_time_); }

  WallTime get_interval_start(TimePoint time) const {
    const WallTime wall_time = to_wall_time(time);
    return wall_time - wall_time.time_since_epoch() % interval_;
  }

  /// Returns `function(report)`, called with exclusive access.
  template <typename Function>
  auto access_report(Function function) {
    const std::scoped_lock lock(mutex_);
    return function(report_);
  }

 private:
  Duration interval_;
  TimePoint start_time_;
  WallTime start_wall_time_;
  std::mutex mutex_;
  Report report_;
};

}  // namespace evac::bench
