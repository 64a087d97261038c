#pragma once

#include <deque>

#include "protocol/client_messages.h"

namespace evac {

/// The latencies that all clients have reported in the last seconds.
class LatencyMonitor {
 public:
  /// Returns the pause of each client that keeps the rate of reports within a limit.
  Duration record_report(const ReportLatencyRequest& report);
  /// Merges the reports received at or after `start_time`.
  ReportLatencyRequest merge_reports(TimePoint start_time) const;

 private:
  struct Interval {
    TimePoint start_time;
    ReportLatencyRequest latencies;
    uint32_t report_count = 0;
  };

  void adjust_pause(const Interval& ended);

  std::deque<Interval> intervals_;
  Duration pause_{};
};

}  // namespace evac
