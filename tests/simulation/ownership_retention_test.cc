// An owner keeps its volume until its writer closes cleanly, or is unreachable.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::ownership_retention_test {
namespace {

using testing::HasSubstr;
using OwnershipRetentionTest = ScriptedGatewaysTest;

TEST_F(OwnershipRetentionTest, ReportFromBeforeAClaimShowsNoDisconnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Uuid instance{1, 2};
    const auto report = [&](uint64_t sequence_number) -> Task<Result<void>> {
      for (RpcClient* controller : gateway.get_controllers().get_connections()) {
        EVAC_CO_TRY(co_await controller->call(
            ReportSessionsRequest{.instance = instance, .sequence_number = sequence_number}));
      }
      co_return {};
    };
    EVAC_CO_TRY(co_await report(5));
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        ClaimVolumeRequest{make_session_header(), {instance, 5}}));
    co_await (co_await connect(other, "b"))->close();
    EXPECT_EQ(get_session_phase(get_record()), SessionPhase::writing);
    EVAC_CO_TRY(co_await report(6));
    co_await (co_await connect(other, "b"))->close();
    EXPECT_NE(get_session_phase(get_record()), SessionPhase::writing);
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, IdlePolledOwnerIsDisplacedOnlyAfterItsProcessEnds) {
  script_timeout = 5min;
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    bool has_written = false;
    Machine polled(simulator, fabric, "polled", [&](Network& network) -> Task<void> {
      VolumeClient client(network,
                          {.controllers = cluster.get_controller_addresses(), .is_polled = true});
      const Connection owner = co_await connect(client, "a");
      has_written = (co_await owner->write(0, make_block(1))).has_value();
      co_await sleep_for(1h);
    });
    while (!has_written) co_await sleep_for(1ms);
    polled.pause_process();
    co_await sleep_for(80s);
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "b")), HasSubstr("is owned by a"));
    polled.resume_process();
    polled.stop_process(StopKind::kill);
    co_await sleep_for(70s);
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "b")), HasSubstr("now been fenced"));
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, FirstWriteThatTimedOutTakesNoOwnershipAfterTheClose) {
  run_gateways([&](VolumeClient&, VolumeClient& other) -> Task<Result<void>> {
    VolumeClient library(*client_network, {cluster.get_controller_addresses(), 400ms});
    const std::array connections = {co_await connect(library, "a"), co_await connect(library, "a")};
    const ClaimVolumeRequest delayed_claim{make_session_header()};
    stop_controllers();
    for (const Connection& connection : connections) {
      EXPECT_FALSE(co_await connection->write(0, make_block(1)));
    }
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    for (const Connection& connection : connections) co_await connection->close();
    EVAC_CO_TRY(co_await library.complete_releases());
    // A paused controller reads this request only now.
    const auto response = EVAC_CO_TRY(co_await library.get_controllers().call(delayed_claim));
    EXPECT_NE(response.decision.outcome, SessionOutcome::granted);
    EVAC_CO_TRY(co_await (co_await connect(other, "b"))->write(0, make_block(2)));
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, CancelledFirstWriteDoesNotPreventTheRelease) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection first = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await first->write(0, make_block(1)));
    Connection second = co_await connect(gateway, "a");
    EXPECT_FALSE(co_await run_with_timeout(10us, second->write(0, make_block(2))));
    second.reset();
    EVAC_CO_TRY(co_await first->write(0, make_block(3)));
    co_await first->close();
    EXPECT_FALSE(get_record().has_owner());
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, ReleaseOutlastsAControllerOutageOrIsReported) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    stop_controllers();
    co_await owner->close();
    EXPECT_FALSE(co_await gateway.complete_releases());
    start_controllers();
    EVAC_CO_TRY(co_await gateway.complete_releases());
    EXPECT_FALSE(get_record().has_owner());
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, CloseWithoutAWriteReleasesOnlyForTheLastWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(other, run))->write(0, make_block(1)));
    const Connection foreign = co_await connect(other, "b");
    const Connection reconnected = co_await connect_run(gateway, run);
    stop_controllers();
    co_await foreign->close();
    EVAC_CO_TRY(co_await other.complete_releases());
    co_await reconnected->close();
    EXPECT_FALSE(co_await gateway.complete_releases());
    start_controllers();
    EVAC_CO_TRY(co_await gateway.complete_releases());
    EXPECT_FALSE(get_record().has_owner());
    co_return {};
  });
}

TEST_F(OwnershipRetentionTest, OwnReleaseAfterAFailedWriteFencesNoNewConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection closed = co_await connect(gateway, "a");
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await run_with_timeout(1s, closed->write(0, make_block(1))));
    co_await closed->close();
    const Generation generation = get_record().generation;
    const Connection before_release = co_await connect(gateway, "a");
    while (get_record().generation == generation) co_await sleep_for(1s);
    for (Machine& server : cluster.get_servers()) server.start_process();
    const Connection after_release = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await after_release->write(0, make_block(2)));
    co_return co_await before_release->write(0, make_block(3));
  });
}

}  // namespace
}  // namespace evac::simulation::ownership_retention_test
