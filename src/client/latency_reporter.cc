#include "client/latency_reporter.h"

namespace evac {
namespace {

constexpr Duration kReportInterval = 200ms;

}  // namespace

void LatencyReporter::record(LatencyHistogram& histogram, Duration latency) {
  histogram.record(latency);
  if (!std::exchange(is_report_scheduled_, true)) tasks_.spawn(send_report());
}

Task<void> LatencyReporter::send_report() {
  co_await sleep_for(kReportInterval);
  is_report_scheduled_ = false;
  const ReportLatencyRequest report = std::exchange(report_, {});
  std::vector<Task<Result<EmptyResponse>>> calls;
  for (RpcClient* connection : controllers_.get_connections()) {
    calls.push_back(connection->call(report));
  }
  co_await wait_for_all(std::move(calls));
}

}  // namespace evac
