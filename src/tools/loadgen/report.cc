#include "tools/loadgen/report.h"

#include <algorithm>

namespace evac::bench {
namespace {

constexpr size_t kMaximumMessageCount = 10;

}  // namespace

void OperationStatistics::record(Duration latency, size_t size) {
  latencies.record(latency);
  maximum_latency = std::max(maximum_latency, latency);
  byte_count += size;
}

void OperationStatistics::merge(const OperationStatistics& other) {
  latencies.merge(other.latencies);
  maximum_latency = std::max(maximum_latency, other.maximum_latency);
  byte_count += other.byte_count;
}

Duration OperationStatistics::get_quantile(double quantile) const {
  return std::min(latencies.get_quantile(quantile), maximum_latency);
}

void Statistics::merge(const Statistics& other) {
  reads.merge(other.reads);
  writes.merge(other.writes);
  error_count += other.error_count;
  wrong_read_count += other.wrong_read_count;
  unwritten_byte_count += other.unwritten_byte_count;
  longest_stall = std::max(longest_stall, other.longest_stall);
}

uint64_t Statistics::get_operation_count() const {
  return reads.latencies.get_count() + writes.latencies.get_count();
}

Statistics Report::get_total() const {
  Statistics total;
  for (const auto& [start, statistics] : intervals) total.merge(statistics);
  return total;
}

bool Report::is_successful() const {
  const Statistics total = get_total();
  return total.error_count == 0 && total.wrong_read_count == 0 && !is_incomplete;
}

void Report::add_message(std::string message) {
  if (messages.size() < kMaximumMessageCount) messages.push_back(std::move(message));
}

Result<Report> merge_reports(std::span<const Report> reports, WallTime from, WallTime to) {
  Report merged{.start_time = std::ranges::min(reports, {}, &Report::start_time).start_time,
                .end_time = std::ranges::max(reports, {}, &Report::end_time).end_time,
                .interval = reports.front().interval};
  for (const Report& report : reports) {
    if (report.interval != merged.interval) {
      return make_error(ErrorCode::invalid_argument,
                        "cannot merge reports with interval={}s and interval={}s",
                        to_seconds(merged.interval), to_seconds(report.interval));
    }
    for (const auto& [start, statistics] : report.intervals) {
      if (start >= from && start < to) merged.intervals[start].merge(statistics);
    }
    merged.unsent_count += report.unsent_count;
    merged.is_incomplete |= report.is_incomplete;
    for (const std::string& message : report.messages) merged.add_message(message);
  }
  if (merged.intervals.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "no interval starts in the window; the reports cover {:.3f} to {:.3f}",
                      to_seconds(merged.start_time.time_since_epoch()),
                      to_seconds(merged.end_time.time_since_epoch()));
  }
  merged.start_time = std::max(merged.start_time, merged.intervals.begin()->first);
  merged.end_time = std::min(merged.end_time, merged.intervals.rbegin()->first + merged.interval);
  return merged;
}

}  // namespace evac::bench
