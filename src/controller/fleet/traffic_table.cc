#include "controller/fleet/traffic_table.h"

namespace evac {
namespace {

/// Rates and latencies cover one to two periods.
constexpr Duration kPeriodLength = 10s;

int64_t get_period_number() { return get_now().time_since_epoch() / kPeriodLength; }

}  // namespace

void TrafficTable::RequestHistory::record_report(const RequestReport& report) {
  totals_.request_count += report.latencies.get_count();
  totals_.failure_count += report.failure_count;
  totals_.byte_count += report.byte_count;
  const int64_t number = get_period_number();
  Period& period = periods_[number % 2];
  if (period.number != number) period = {number};
  period.latencies.merge(report.latencies);
  period.byte_count += report.byte_count;
}

RequestStatistics TrafficTable::RequestHistory::summarize_requests(
    CoarseHistogram latencies) const {
  RequestStatistics statistics = totals_;
  const double seconds = to_seconds(kPeriodLength + get_now().time_since_epoch() % kPeriodLength);
  for (const Period& period : periods_) {
    if (period.number + 1 < get_period_number()) continue;
    latencies.merge(period.latencies);
    statistics.requests_per_second += static_cast<double>(period.latencies.get_count()) / seconds;
    statistics.bytes_per_second += static_cast<double>(period.byte_count) / seconds;
  }
  statistics.p99 = latencies.get_quantile(0.99);
  return statistics;
}

void TrafficTable::record_report(const VolumeReport& report, uint64_t connection_number,
                                 TimePoint expiry_time) {
  VolumeHistory& history = volumes_[report.volume];
  history.reads.record_report(report.reads);
  history.writes.record_report(report.writes);
  const std::pair key(report.volume, connection_number);
  if (report.reads.waiting_times.empty() && report.writes.waiting_times.empty()) {
    waiting_.erase(key);
  } else {
    waiting_[key] = {expiry_time, report.reads.waiting_times, report.writes.waiting_times,
                     report.stalled_count};
  }
  if (get_now() < next_cleanup_time_) return;
  next_cleanup_time_ = get_now() + kPeriodLength;
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.expiry_time <= get_now(); });
}

void TrafficTable::summarize_volume(VolumeId volume, VolumeStatistics& statistics) const {
  const auto history = volumes_.find(volume);
  if (history == volumes_.end()) return;
  CoarseHistogram reads;
  CoarseHistogram writes;
  for (auto entry = waiting_.lower_bound({volume, 0});
       entry != waiting_.end() && entry->first.first == volume; ++entry) {
    const WaitingRequests& waiting = entry->second;
    if (waiting.expiry_time <= get_now()) continue;
    for (const Duration age : waiting.reads) reads.record(age);
    for (const Duration age : waiting.writes) writes.record(age);
    statistics.stalled_count += waiting.stalled_count;
  }
  statistics.reads = history->second.reads.summarize_requests(std::move(reads));
  statistics.writes = history->second.writes.summarize_requests(std::move(writes));
}

}  // namespace evac
