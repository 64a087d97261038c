// An owner keeps its volume for exactly as long as it has a connection.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::ownership_retention_test {
namespace {

using testing::HasSubstr;
using OwnershipRetentionTest = ScriptedGatewaysTest;

TEST_F(OwnershipRetentionTest, ConnectionCountsAsSoonAsItsOpenReturns) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    // The reports of these connections take much longer than the release.
    fabric.limit_bandwidth("distant", 20'000);
    bool is_open = false;
    const Machine distant(simulator, fabric, "distant", [&](Network& network) -> Task<void> {
      VolumeClient other(network, {.controllers = cluster.get_controller_addresses()});
      const Connection reader = co_await connect(other, std::string(500, 'r'), true);
      co_await sleep_for(1s);
      const Connection idle = co_await connect(other, "a");
      is_open = true;
      co_await sleep_for(1min);
    });
    while (!is_open) co_await sleep_for(100us);
    co_await writer->close();
    co_await sleep_for(10s);
    EXPECT_EQ(get_record().owner, "a");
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
  std::vector<Generation> claims;
  database.add_observer([&](const std::vector<KeyValue>& changes, Revision revision) {
    if (std::ranges::count(changes, kSequenceKey, &KeyValue::key) > 0) {
      claims.push_back(Generation{std::to_underlying(revision)});
    }
  });
  run_gateways([&](VolumeClient&, VolumeClient& other) -> Task<Result<void>> {
    VolumeClient library(*client_network, {cluster.get_controller_addresses(), 400ms});
    claims.clear();
    const std::array connections = {co_await connect(library, "a"), co_await connect(library, "a")};
    stop_controllers();
    for (const Connection& connection : connections) {
      EXPECT_FALSE(co_await connection->write(0, make_block(1)));
    }
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    for (const Connection& connection : connections) co_await connection->close();
    EVAC_CO_TRY(co_await library.complete_releases());
    // A paused controller reads these requests only now.
    EXPECT_EQ(claims.size(), 2);
    for (const Generation claim : claims) {
      EXPECT_FALSE(co_await library.get_controllers().call(AttachVolumeRequest{
          .volume = extent.volume, .generation = claim, .client = {.host = "a"}}));
    }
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

TEST_F(OwnershipRetentionTest, CloseWithoutAWriteIsAwaitedOnlyOnTheOwnersHost) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection viewer = co_await connect(gateway, "a");
    const Connection writer = co_await connect(other, "a");
    const Connection foreign = co_await connect(other, "b");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    co_await writer->close();
    co_await sleep_for(3 * kReportLifetime);
    stop_controllers();
    co_await foreign->close();
    EVAC_CO_TRY(co_await other.complete_releases());
    co_await viewer->close();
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
    const Connection before_release = co_await connect(gateway, "a");
    const Generation generation = get_record().generation;
    while (get_record().generation == generation) co_await sleep_for(1s);
    for (Machine& server : cluster.get_servers()) server.start_process();
    const Connection after_release = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await after_release->write(0, make_block(2)));
    co_return co_await before_release->write(0, make_block(3));
  });
}

}  // namespace
}  // namespace evac::simulation::ownership_retention_test
