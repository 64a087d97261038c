#include "client/latency_reporter.h"

namespace evac {
namespace {

constexpr Duration kReportInterval = 200ms;

}  // namespace

void LatencyReporter::record(LatencyHistogram& histogram, Duration latency) {
  const TimePoint now = get_now();
  if (now < pause_end_) return;
  histogram.record(latency);
  if (!std::exchange(is_report_scheduled_, true)) tasks_.spawn(send_report());
}

Task<void> LatencyReporter::send_report() {
  co_await sleep_for(kReportInterval);
  is_report_scheduled_ = false;
  if (report_.reads.bucket_counts.empty() && report_.writes.bucket_counts.empty()) co_return;
  const ReportLatencyRequest report = std::exchange(report_, {});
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
  report_ = {};
}

}  // namespace evac
