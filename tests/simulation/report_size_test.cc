// The reports of a client stay within a bound, whatever it has opened.

#include "client/latency_reporter.h"
#include "protocol/ownership_messages.h"
#include "protocol/request_limits.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::report_size_test {
namespace {

class ReportSizeTest : public ScriptedClusterTest {
 protected:
  /// Runs `script` with a client whose requests `observe_request` sees before a controller does.
  void run_observed_client(const std::function<void(const Frame&)>& observe_request,
                           const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      RpcClient& controller =
          client.get_connections().get_client(cluster.get_controller_addresses()[0]);
      RpcServer proxy;
      proxy.set_default_handler([&](Frame& frame, const RpcServer::Peer&) -> Task<Result<Encoder>> {
        observe_request(frame);
        const Frame response =
            EVAC_CO_TRY(co_await controller.exchange_frames(frame.method, {.body = frame.body}));
        co_return Encoder{.body = response.body};
      });
      proxy.start(EVAC_CO_TRY(client_network->listen("client:1")));
      VolumeClient observed(*client_network, {.controllers = {"client:1"}});
      co_return co_await script(observed);
    });
  }
};

TEST_F(ReportSizeTest, EachReportHasTheWriterAndAPartOfTheClosedVolumes) {
  constexpr size_t kClosedCount = 1100;
  std::vector<std::vector<SessionReport>> reports;
  const auto observe_request = [&](const Frame& frame) {
    if (Method{frame.method} != Method::report_sessions) return;
    reports.push_back(decode_value<ReportSessionsRequest>(frame.body)->sessions);
  };
  run_observed_client(observe_request, [&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(
        co_await run_concurrently(kClosedCount, 64, [&](size_t index) -> Task<Result<void>> {
          const std::string name = fmt::format("closed-{}", index);
          EVAC_CO_TRY(co_await create_volume(client, name));
          EVAC_CO_TRY(co_await client.open_volume(name, {.is_read_only = true}));
          co_return {};
        }));
    const VolumeId written_id = EVAC_CO_TRY(co_await create_volume(client, "written")).id;
    const auto written = EVAC_CO_TRY(co_await client.open_volume("written"));
    EVAC_CO_TRY(co_await written->write(0, make_block(1)));
    reports.clear();
    co_await sleep_for(3 * kSessionReportInterval);
    std::set<VolumeId> reported_ids;
    for (const std::vector<SessionReport>& report : reports) {
      EXPECT_LE(report.size(), 1025);
      EXPECT_EQ(std::ranges::count(report, written_id, &SessionReport::volume), 1);
      for (const SessionReport& session : report) reported_ids.insert(session.volume);
    }
    EXPECT_EQ(reported_ids.size(), kClosedCount + 1);
    co_return {};
  });
}

TEST_F(ReportSizeTest, LatencyReportOmitsTheVolumesBeyondItsLimit) {
  constexpr uint64_t kVolumeCount = 100'000;
  std::vector<Frame> reports;
  const auto observe_request = [&](const Frame& frame) { reports.push_back(frame); };
  run_observed_client(observe_request, [&](VolumeClient& client) -> Task<Result<void>> {
    LatencyReporter reporter(client.get_controllers());
    for (uint64_t number = 1; number <= kVolumeCount; ++number) {
      reporter.record_request(VolumeId{number}, RequestKind::read, 1ms, kBlockSize);
    }
    co_await sleep_for(kStartTime);
    co_return {};
  });
  ASSERT_EQ(reports.size(), 1);
  EXPECT_LE(reports[0].body.size(), kMaximumReportSize);
  EXPECT_EQ(decode_value<ReportLatencyRequest>(reports[0].body)->reads.get_count(), kVolumeCount);
}

TEST_F(ReportSizeTest, OpenBeyondTheMaximumOfSessionsFailsUntilOneIsClosed) {
  run_client([&](VolumeClient& operator_client) -> Task<Result<void>> {
    for (const char* name : {"a", "b", "c"})
      EVAC_CO_TRY(co_await create_volume(operator_client, name));
    VolumeClient client(*client_network, {.controllers = cluster.get_controller_addresses(),
                                          .maximum_session_count = 2});
    const auto first = EVAC_CO_TRY(co_await client.open_volume("a"));
    const auto second = EVAC_CO_TRY(co_await client.open_volume("b"));
    const auto refused = co_await client.open_volume("c");
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::invalid_argument);
    EXPECT_TRUE(co_await client.open_volume("b"));
    co_await first->close();
    EXPECT_TRUE(co_await client.open_volume("c"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::report_size_test
