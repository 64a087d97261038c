#include "client/latency_reporter.h"

#include "protocol/request_limits.h"

namespace evac {
namespace {

constexpr Duration kReportInterval = 200ms;
/// A request is stalled after this long, plus a second for each MiB. A failover is much shorter.
constexpr Duration kStallTimeout = 10s;

}  // namespace

void LatencyReporter::record_request(VolumeId volume, RequestKind kind, Duration latency,
                                     std::optional<uint64_t> byte_count) {
  (kind == RequestKind::read ? report_.reads : report_.writes).record(latency);
  RequestReport& report = get_report(volume, kind);
  report.latencies.record(latency);
  report.byte_count += byte_count.value_or(0);
  report.failure_count += byte_count ? 0 : 1;
  schedule_report();
}

void LatencyReporter::schedule_report() {
  if (!std::exchange(is_report_scheduled_, true)) tasks_.spawn(send_report());
}

RequestReport& LatencyReporter::get_report(VolumeId volume, RequestKind kind) {
  VolumeReport& report = volumes_[volume];
  report.volume = volume;
  return kind == RequestKind::read ? report.reads : report.writes;
}

ReportLatencyRequest LatencyReporter::take_report() {
  const TimePoint now = get_now();
  for (const PendingRequest& request : pending_requests_) {
    const Duration age = now - request.start_time;
    if (age < kReportInterval) break;
    std::vector<Duration>& times = get_report(request.volume, request.kind).waiting_times;
    if (times.size() < RequestReport::kMaximumWaitingCount) times.push_back(age);
    const Duration transfer_time = from_seconds(static_cast<double>(request.byte_count) / kMiB);
    if (age >= kStallTimeout + transfer_time) ++volumes_[request.volume].stalled_count;
  }
  // A larger request would end the connection, which also carries the session reports. The
  // histograms of the whole report still include the omitted volumes.
  for (size_t byte_count = 0; auto& [id, volume] : std::exchange(volumes_, {})) {
    byte_count += encode_value(volume).size();
    if (byte_count > kMaximumReportSize * 7 / 8) break;
    report_.volumes.push_back(std::move(volume));
  }
  return std::exchange(report_, {});
}

Task<void> LatencyReporter::send_report() {
  co_await sleep_for(kReportInterval);
  if (get_now() < pause_end_) co_await sleep_until(pause_end_);
  const ReportLatencyRequest report = take_report();
  is_report_scheduled_ = false;
  if (!pending_requests_.empty()) schedule_report();
  if (report.volumes.empty()) co_return;
  std::vector<Task<Result<ReportLatencyRequest::Response>>> calls;
  for (RpcClient* connection : controllers_.get_connections()) {
    calls.push_back(connection->call(report));
  }
  Duration pause{};
  for (const auto& response : co_await wait_for_all(std::move(calls))) {
    if (response) pause = std::max(pause, response->pause);
  }
  if (pause == Duration(0)) co_return;
  pause_end_ = get_now() + pause / 2 + Duration(get_random().draw_below(pause.count()));
}

}  // namespace evac
