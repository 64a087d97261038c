// The order of one host's connections, if controllers are down or claims are cancelled.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::claim_order_test {
namespace {

using testing::HasSubstr;

class ClaimOrderTest : public ScriptedGatewaysTest {
 protected:
  static Task<Result<void>> write_and_interrupt(VolumeClient& gateway) {
    co_return co_await (co_await connect(gateway, "a"))->write(0, make_block(1));
  }

  /// Cancels the first write of `connection` between the commit of its claim and the response.
  Task<void> cancel_granted_claim(Connection connection) {
    const Generation last_claim = get_record().sessions.last_claim;
    const auto write_block = [&]() -> Task<void> { co_await get_refusal(connection); };
    TaskScope writes;
    writes.spawn(write_block());
    while (get_record().sessions.last_claim == last_claim) co_await sleep_for(10us);
  }
};

TEST_F(ClaimOrderTest, OpenWithoutControllersSupersedesNoLaterConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    co_await (co_await connect(gateway, "a"))->close();
    const Connection earlier = co_await connect_without_controllers(gateway);
    const Connection later = co_await connect(other, "a");
    EVAC_CO_TRY(co_await later->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(earlier), HasSubstr("without a controller"));
    EVAC_CO_TRY(co_await later->write(0, make_block(3)));
    co_return {};
  });
}

TEST_F(ClaimOrderTest, ReconnectionFencesEarlierOnesOfOtherGateways) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_and_interrupt(gateway));
    const Connection earlier = co_await connect(other, "a");
    const Connection later = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await later->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(earlier), HasSubstr("another writer"));
    co_return {};
  });
}

TEST_F(ClaimOrderTest, OpenWithoutControllersInheritsNoSupersededWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_and_interrupt(gateway));
    // The gateway's next report follows the stop of the controllers.
    co_await sleep_for(100ms);
    EVAC_CO_TRY(co_await write_and_interrupt(other));
    stop_controllers();
    const Connection latest = co_await connect(gateway, "a");
    EXPECT_FALSE(co_await latest->write(0, make_block(2)));
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    EXPECT_THAT(co_await get_refusal(latest), HasSubstr("reconnect"));
    co_return co_await (co_await connect(gateway, "a"))->write(0, make_block(3));
  });
}

TEST_F(ClaimOrderTest, OpenWithoutControllersOfAFencedHostNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_and_interrupt(gateway));
    co_await fence_volume(other);
    co_await sleep_for(2 * kReportLifetime);
    const Connection first = co_await connect_without_controllers(gateway);
    const Connection second = co_await connect_without_controllers(gateway);
    co_await (co_await connect(gateway, "a"))->close();
    EVAC_CO_TRY(co_await other.get_controllers().call(UnfenceVolumeRequest{extent.volume, "a"}));
    const Connection unfenced = co_await connect(gateway, "a");
    EXPECT_THAT(co_await get_refusal(first), HasSubstr("reconnect"));
    EVAC_CO_TRY(co_await unfenced->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(second), HasSubstr("reconnect"));
    co_return {};
  });
}

TEST_F(ClaimOrderTest, CancelledClaimFencesNoSibling) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    for (const bool has_reconnected : {false, true}) {
      std::vector<Connection> connections(2);
      for (Connection& connection : connections) connection = co_await connect(gateway, "a");
      co_await cancel_granted_claim(co_await connect(gateway, "a"));
      if (has_reconnected) connections.front() = co_await connect(gateway, "a");
      std::string refusals;
      for (const Connection& connection : connections) refusals += co_await get_refusal(connection);
      EXPECT_EQ(refusals, "");
      for (const Connection& connection : connections) co_await connection->close();
    }
    co_return {};
  });
}

TEST_F(ClaimOrderTest, CancelledClaimLetsNoSiblingSupersedeALaterConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection earlier = co_await connect(gateway, "a");
    const Connection later = co_await connect(other, "a");
    const Connection cancelled = co_await connect(gateway, "a");
    stop_controllers();
    EXPECT_FALSE(co_await run_with_timeout(1s, cancelled->write(0, make_block(1))));
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await later->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(earlier), HasSubstr("another writer"));
    co_return co_await later->write(0, make_block(3));
  });
}

TEST_F(ClaimOrderTest, CancelledClaimLetsNoClosedSiblingReplaceALaterWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection closed = co_await connect(gateway, "a");
    closed->set_write_gate({.probe_peer = []() -> Task<bool> { co_return false; }});
    const Connection cancelled = co_await connect(gateway, "a");
    co_await cancel_granted_claim(cancelled);
    // The gateway's reports are lost, so the host's next open ends that writer.
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link("client", controller.get_host());
    }
    const std::unique_ptr<Network> network = fabric.create_network("remote");
    VolumeClient remote(*network, {.controllers = cluster.get_controller_addresses()});
    const Connection writing = co_await connect(remote, "a");
    EVAC_CO_TRY(co_await writing->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link("client", controller.get_host());
    }
    EXPECT_THAT(co_await get_refusal(closed), HasSubstr("another writer"));
    EXPECT_EQ(co_await read_block(writing), 1);
    co_return {};
  });
}

TEST_F(ClaimOrderTest, GenerationOfAnotherHostCountsAsNoOwnRelease) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    VolumeClient library(*client_network, {cluster.get_controller_addresses(), 400ms});
    co_await (co_await connect(library, "a"))->close();
    co_await (co_await connect(other, "b"))->close();
    co_await sleep_for(kStartTime);
    const Connection closed = co_await connect(library, "a");
    const Connection foreign = co_await connect(other, "b");
    stop_controllers();
    EXPECT_FALSE(co_await closed->write(0, make_block(1)));
    co_await closed->close();
    const Connection outdated = co_await connect(library, "a");
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await foreign->write(0, make_block(2)));
    co_await foreign->close();
    const Connection owner = co_await connect(gateway, "a");
    EXPECT_THAT(co_await get_refusal(outdated), HasSubstr("without a controller"));
    EVAC_CO_TRY(co_await owner->write(0, make_block(3)));
    EXPECT_THAT(co_await get_refusal(outdated), HasSubstr("without a controller"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::claim_order_test
