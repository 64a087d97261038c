// An overload makes latency reports large, so they must not flood the controllers.

#include "controller/fleet/latency_monitor.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::report_pacing_test {
namespace {

using ReportPacingTest = ScriptedTest;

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
