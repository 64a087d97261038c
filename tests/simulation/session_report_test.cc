// A session report counts only for the certificate that has sent it.

#include "protocol/access.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::session_report_test {
namespace {

class SessionReportTest : public ScriptedGatewaysTest {
 protected:
  /// Connects to each controller with a certificate that lists `volume_name`.
  std::deque<RpcClient> connect_tenant(std::string_view role, const std::string& name,
                                       const std::string& volume_name) {
    fabric.set_identity(name, {.role = std::string(role), .name = name, .volumes = {volume_name}});
    Network& network = *networks_.emplace_back(fabric.create_network(name));
    std::deque<RpcClient> connections;
    for (const std::string& address : cluster.get_controller_addresses()) {
      connections.emplace_back(network, address);
    }
    return connections;
  }

  void TearDown() override { networks_.clear(); }

 private:
  std::vector<std::unique_ptr<Network>> networks_;
};

TEST_F(SessionReportTest, ReportUnderAGatewaysInstanceEndsNoneOfItsWriters) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection writer = co_await connect_run(gateway, make_run_options());
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    const ReportSessionsRequest report{.instance = get_record().sessions.writer.value().instance,
                                       .sequence_number = UINT64_MAX};
    for (const auto& [role, volume_name] :
         {std::pair(kReaderRole, "other-volume"), std::pair(kClientRole, "volume")}) {
      for (RpcClient& controller : connect_tenant(role, std::string(role) + "-host", volume_name)) {
        EVAC_CO_TRY(co_await controller.call(report));
      }
      EXPECT_NE(co_await get_refusal(co_await connect_run(other, make_run_options())), "");
      EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
    }
    co_return {};
  });
}

TEST_F(SessionReportTest, OneCertificateHasABoundThatSparesOthers) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    constexpr size_t kSessionCount = 8000;
    ReportSessionsRequest report{.is_polled = true};
    report.sessions.assign(kSessionCount, {.volume = extent.volume, .connection_count = 1});
    std::deque<RpcClient> first = connect_tenant(kReaderRole, "first", "volume");
    size_t accepted_count = 0;
    for (report.instance.low = 1; report.instance.low <= 20; ++report.instance.low) {
      accepted_count += co_await first[0].call(report) ? 1 : 0;
    }
    EXPECT_EQ(accepted_count, 131'072 / kSessionCount);
    std::deque<RpcClient> second = connect_tenant(kReaderRole, "second", "volume");
    EVAC_CO_TRY(co_await second[0].call(report));
    // The replacement of a report is always possible.
    report.instance.low = 1;
    EVAC_CO_TRY(co_await first[0].call(report));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::session_report_test
