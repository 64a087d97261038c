// An overload makes latency reports large, so they must not flood the controllers.

#include "client/latency_reporter.h"
#include "controller/fleet/latency_monitor.h"
#include "net/rpc/rpc_server.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::report_pacing_test {
namespace {

using ReportPacingTest = ScriptedTest;

TEST_F(ReportPacingTest, ClientAwaitsTheAnswerAndLosesNoRequest) {
  run_script([](Network& network) -> Task<Result<void>> {
    size_t open_count = 0;
    size_t maximum_open_count = 0;
    uint64_t byte_count = 0;
    RpcServer server;
    server.add_handler<ReportLatencyRequest>(
        [&](const ReportLatencyRequest& report) -> Task<Result<ReportLatencyRequest::Response>> {
          maximum_open_count = std::max(maximum_open_count, ++open_count);
          byte_count += report.volumes.at(0).reads.byte_count;
          co_await sleep_for(2s);
          --open_count;
          co_return ReportLatencyRequest::Response{};
        });
    server.start(EVAC_CO_TRY(network.listen("client:1")));
    RpcClientPool connections(network);
    ControllerClient controllers(connections, {"client:1"});
    LatencyReporter reporter(controllers);
    for (size_t count = 0; count < 100; ++count) {
      reporter.record_request(VolumeId{1}, RequestKind::read, 1ms, 1);
      co_await sleep_for(100ms);
    }
    co_await sleep_for(5s);
    EXPECT_EQ(maximum_open_count, 1);
    EXPECT_EQ(byte_count, 100);
    co_return {};
  });
}

TEST_F(ReportPacingTest, ControllerAsksForAPauseAfterLargeReports) {
  run_script([](Network& /*network*/) -> Task<Result<void>> {
    LatencyMonitor monitor;
    ReportLatencyRequest report{.volumes = {{.volume = VolumeId{1}}}};
    const auto send_reports = [&]() -> Task<Duration> {
      Duration pause{};
      for (size_t count = 0; count < 1000; ++count) {
        pause = monitor.record_report(report, count);
        co_await sleep_for(2ms);
      }
      co_return pause;
    };
    EXPECT_EQ(co_await send_reports(), 0s);
    report.volumes[0].reads.waiting_times.assign(RequestReport::kMaximumWaitingCount, 1s);
    EXPECT_GT(co_await send_reports(), 1s);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::report_pacing_test
