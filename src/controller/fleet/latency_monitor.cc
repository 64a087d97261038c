#include "controller/fleet/latency_monitor.h"

#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr Duration kIntervalLength = 100ms;
constexpr size_t kMaximumIntervals = 300;
constexpr double kTargetReportRate = 1000;
/// The change of the pause in each second at twice, or none of, the target rate.
constexpr Duration kPauseStep = 500ms;
constexpr Duration kMaximumPause = 20s;

void merge_latencies(ReportLatencyRequest& total, const ReportLatencyRequest& part) {
  total.reads.merge(part.reads);
  total.writes.merge(part.writes);
}

}  // namespace

void LatencyMonitor::adjust_pause(const Interval& ended) {
  const double expected_count = kTargetReportRate * to_seconds(get_now() - ended.start_time);
  const double excess_seconds = (ended.report_count - expected_count) / kTargetReportRate;
  pause_ = std::clamp(pause_ + from_seconds(excess_seconds * to_seconds(kPauseStep)), Duration(0),
                      kMaximumPause);
}

Duration LatencyMonitor::record_report(const ReportLatencyRequest& report) {
  const TimePoint now = get_now();
  if (intervals_.empty() || now >= intervals_.back().start_time + kIntervalLength) {
    if (!intervals_.empty()) adjust_pause(intervals_.back());
    if (intervals_.size() == kMaximumIntervals) intervals_.pop_front();
    intervals_.push_back({now});
  }
  merge_latencies(intervals_.back().latencies, report);
  ++intervals_.back().report_count;
  return pause_;
}

ReportLatencyRequest LatencyMonitor::merge_reports(TimePoint start_time) const {
  ReportLatencyRequest total;
  for (const Interval& interval : intervals_) {
    if (interval.start_time >= start_time) merge_latencies(total, interval.latencies);
  }
  return total;
}

}  // namespace evac
