#include "controller/latency_monitor.h"

#include "base/runtime.h"

namespace evac {
namespace {

constexpr Duration kIntervalLength = 100ms;
constexpr size_t kMaximumIntervals = 300;

void merge_latencies(ReportLatencyRequest& total, const ReportLatencyRequest& part) {
  total.reads.merge(part.reads);
  total.writes.merge(part.writes);
}

}  // namespace

void LatencyMonitor::record_report(const ReportLatencyRequest& report) {
  const TimePoint now = get_now();
  if (intervals_.empty() || now >= intervals_.back().start_time + kIntervalLength) {
    if (intervals_.size() == kMaximumIntervals) intervals_.pop_front();
    intervals_.push_back({now});
  }
  merge_latencies(intervals_.back().latencies, report);
  merge_latencies(new_reports_, report);
}

ReportLatencyRequest LatencyMonitor::merge_reports(TimePoint start_time) const {
  ReportLatencyRequest total;
  for (const Interval& interval : intervals_) {
    if (interval.start_time >= start_time) merge_latencies(total, interval.latencies);
  }
  return total;
}

}  // namespace evac
