#include "controller/fleet/latency_monitor.h"

#include "runtime/runtime.h"

namespace evac {
namespace {

/// So many ages of waiting requests count as one more report. An overload would otherwise make
/// every report a hundred times as expensive.
constexpr size_t kAgesPerReport = 64;
constexpr Duration kIntervalLength = 100ms;
constexpr size_t kMaximumIntervals = kLatencyWindow / kIntervalLength + 1;
constexpr double kTargetReportRate = 1000;
/// The change of the pause in each second at twice, or none of, the target rate.
constexpr Duration kPauseStep = 500ms;
constexpr Duration kMaximumPause = 20s;
/// The time, beyond its pause, within which a running client sends its next report.
constexpr Duration kReportTimeout = 2s;

}  // namespace

void LatencyMonitor::adjust_pause(const Interval& ended) {
  const double expected_count = kTargetReportRate * to_seconds(get_now() - ended.start_time);
  const double excess_seconds = (ended.report_count - expected_count) / kTargetReportRate;
  pause_ = std::clamp(pause_ + from_seconds(excess_seconds * to_seconds(kPauseStep)), Duration(0),
                      kMaximumPause);
}

Duration LatencyMonitor::record_report(const ReportLatencyRequest& report,
                                       uint64_t connection_number) {
  const TimePoint now = get_now();
  if (intervals_.empty() || now >= intervals_.back().start_time + kIntervalLength) {
    if (!intervals_.empty()) adjust_pause(intervals_.back());
    if (intervals_.size() == kMaximumIntervals) intervals_.pop_front();
    intervals_.push_back({now});
  }
  Interval& interval = intervals_.back();
  interval.reads.merge(report.reads);
  interval.writes.merge(report.writes);
  ++interval.report_count;
  for (const VolumeReport& volume : report.volumes) {
    interval.report_count +=
        (volume.reads.waiting_times.size() + volume.writes.waiting_times.size()) / kAgesPerReport;
    interval.failure_count += volume.reads.failure_count + volume.writes.failure_count;
    traffic_.record_report(volume, connection_number, now + 2 * pause_ + kReportTimeout);
  }
  return pause_;
}

void LatencyMonitor::summarize_latencies(ClusterStatus& status) const {
  LatencyHistogram reads;
  LatencyHistogram writes;
  for (const Interval& interval : intervals_) {
    if (interval.start_time < get_now() - kLatencyWindow) continue;
    reads.merge(interval.reads);
    writes.merge(interval.writes);
    status.failed_request_count += interval.failure_count;
  }
  traffic_.visit_waiting_requests([&](VolumeId, const TrafficTable::WaitingRequests& waiting) {
    for (const Duration age : waiting.reads) reads.record(age);
    for (const Duration age : waiting.writes) writes.record(age);
    status.waiting_request_count += waiting.reads.size() + waiting.writes.size();
  });
  status.read_p99 = reads.get_quantile(0.99);
  status.write_p99 = writes.get_quantile(0.99);
}

}  // namespace evac
