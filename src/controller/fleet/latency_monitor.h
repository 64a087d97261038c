#pragma once

#include <deque>

#include "controller/fleet/traffic_table.h"
#include "protocol/admin_messages.h"

namespace evac {

/// The latencies that all clients have reported in the last seconds.
class LatencyMonitor {
 public:
  /// Returns the pause of each client that keeps the rate of reports within a limit.
  Duration record_report(const ReportLatencyRequest& report, uint64_t connection_number);
  void forget_volume(VolumeId volume) { traffic_.forget_volume(volume); }

  /// Sets the p99 values and the request counts of `status`. A waiting request counts once, with
  /// its latest age.
  void summarize_latencies(ClusterStatus& status) const;
  const TrafficTable& get_traffic() const { return traffic_; }

 private:
  struct Interval {
    TimePoint start_time;
    LatencyHistogram reads;
    LatencyHistogram writes;
    uint64_t failure_count = 0;
    uint32_t report_count = 0;
  };

  void adjust_pause(const Interval& ended);

  std::deque<Interval> intervals_;
  Duration pause_{};
  TrafficTable traffic_;
};

}  // namespace evac
