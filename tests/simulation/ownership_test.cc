// The rules of "Ownership" in docs/design/protocol.md, through two gateways.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::ownership_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using OwnershipTest = ScriptedGatewaysTest;

TEST_F(OwnershipTest, RefusesOtherHostUntilOwnerClosesAllConnections) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection first = co_await connect(gateway, "a");
    const Connection second = co_await connect(gateway, "a");
    const Connection early = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await first->write(0, make_block(1)));
    EVAC_CO_TRY(co_await second->write(0, make_block(2)));
    co_await first->close();
    const Connection late = co_await connect(gateway, "b");
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("owned by a"));

    co_await second->close();
    EXPECT_FALSE(get_record().has_owner());
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    EXPECT_THAT(co_await get_refusal(late), HasSubstr("reconnect"));
    const Connection reopened = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await reopened->write(kBlockSize, make_block(3)));
    EXPECT_TRUE(get_record().is_settled());
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    EXPECT_THAT(co_await get_refusal(late), HasSubstr("reconnect"));
    EXPECT_EQ(co_await read_block(reopened), 2);
    co_return {};
  });
}

TEST_F(OwnershipTest, SecondSessionOfTheOwnersHostOnlyReadsBesideAConnectedWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection first = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await first->write(0, make_block(1)));
    const Connection second = co_await connect(other, "a");
    const Connection sibling = co_await connect(gateway, "a");
    EXPECT_EQ(co_await read_block(second), 1);
    EVAC_CO_TRY(co_await first->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(second), HasSubstr("reconnect"));
    EVAC_CO_TRY(co_await sibling->write(0, make_block(4)));
    co_await second->close();
    EXPECT_EQ(get_record().owner, "a");
    co_return co_await first->write(0, make_block(5));
  });
}

TEST_F(OwnershipTest, ConnectionThatPrecedesAReleasedWriterNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection writer = co_await connect(gateway, "a");
    const Connection idle = co_await connect(other, "a");
    const Connection reader = co_await connect(gateway, "a", true);
    const Connection foreign = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    co_await writer->close();
    EXPECT_FALSE(get_record().has_owner());
    EXPECT_TRUE(get_record().is_settled());
    stop_controllers();
    start_controllers();
    co_await sleep_for(kStartTime);
    EXPECT_THAT(co_await get_refusal(foreign), HasSubstr("reconnect"));
    EXPECT_THAT(co_await get_refusal(idle), HasSubstr("reconnect"));
    co_return co_await (co_await connect(gateway, "b"))->write(0, make_block(2));
  });
}

TEST_F(OwnershipTest, LateReleaseSparesTheNextWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    const Connection first = co_await connect_run(gateway, run);
    EVAC_CO_TRY(co_await first->write(0, make_block(1)));
    const ReleaseVolumeRequest late{make_session_header(), true};
    co_await first->close();
    const Connection second = co_await connect_run(other, run);
    EVAC_CO_TRY(co_await second->write(0, make_block(2)));
    const Generation generation = get_record().generation;
    EVAC_CO_TRY(co_await gateway.get_controllers().call(late));
    co_await (co_await connect(gateway, "a"))->close();
    co_await sleep_for(10s);
    EXPECT_EQ(get_record().owner, "a");
    EXPECT_EQ(get_record().generation, generation);
    co_return co_await second->write(0, make_block(3));
  });
}

TEST_F(OwnershipTest, ConcurrentClosesOnTwoGatewaysRelease) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (size_t round = 0; round < 10; ++round) {
      std::vector<Connection> connections{co_await connect(gateway, "a")};
      EVAC_CO_TRY(co_await connections[0]->write(0, make_block(1)));
      connections.push_back(co_await connect(other, "a"));
      EVAC_CO_TRY(co_await run_concurrently(2, 2, [&](size_t index) -> Task<Result<void>> {
        co_await connections[(index + round) % 2]->close();
        co_return {};
      }));
      co_await sleep_for(1s);
      EXPECT_FALSE(get_record().has_owner());
    }
    co_return {};
  });
}

TEST_F(OwnershipTest, KeepsOwnerWhoseLastConnectionIsInterrupted) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection writer = co_await connect(gateway, "a");
    Connection idle = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    co_await writer->close();
    idle.reset();
    co_await sleep_for(10s);
    EXPECT_EQ(get_record().owner, "a");
    EXPECT_THAT(co_await get_refusal(co_await connect(other, "b")), HasSubstr("is owned by a"));
    co_return {};
  });
}

TEST_F(OwnershipTest, InterruptedOwnerReleasesOnlyAfterWritingAgain) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    co_await (co_await connect(gateway, "a"))->close();
    EXPECT_EQ(get_record().owner, "a");

    const Connection reconnected = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await reconnected->write(0, make_block(2)));
    stop_controllers();
    co_await reconnected->close();
    start_controllers();
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(get_record().has_owner());
    co_return {};
  });
}

TEST_F(OwnershipTest, FirstWriteIsNotSentWithoutControllers) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection before = co_await connect(gateway, "a");
    stop_controllers();
    const Connection during = co_await connect(gateway, "a");
    EXPECT_FALSE(co_await before->write(0, make_block(1)));
    EXPECT_FALSE(co_await during->write(0, make_block(1)));
    EXPECT_EQ(co_await read_block(during), 0);
    start_controllers();
    EVAC_CO_TRY(co_await during->write(0, make_block(2)));
    co_return co_await before->write(0, make_block(3));
  });
}

TEST_F(OwnershipTest, FencedOwnerWritesOnlyAfterUnfenceAndReconnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection evicted = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await evicted->write(0, make_block(1)));
    EXPECT_THAT(co_await fence_volume(other), ElementsAre());
    EXPECT_THAT(co_await get_refusal(evicted), HasSubstr("refused"));
    stop_controllers();
    start_controllers();
    EXPECT_THAT(co_await get_refusal(co_await connect(other, "a")), HasSubstr("unfence volume a"));

    EVAC_CO_TRY(co_await other.get_controllers().call(UnfenceVolumeRequest{extent.volume, "a"}));
    const Connection reconnected = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await reconnected->write(kBlockSize, make_block(2)));
    EXPECT_THAT(co_await get_refusal(evicted), HasSubstr("refused"));
    EXPECT_EQ(co_await read_block(reconnected), 1);
    co_return {};
  });
}

TEST_F(OwnershipTest, OpenFencesOnlyAWriterWithoutAConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    Connection host = co_await connect_run(gateway, run);
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    const Generation generation = get_record().generation;
    for (const char* client : {"a", "b"}) co_await (co_await connect(other, client))->close();
    EXPECT_EQ(get_record().generation, generation);

    host.reset();
    co_await sleep_for(100ms);
    const TimePoint start_time = get_now();
    co_await (co_await connect(other, "b"))->close();
    EXPECT_LT((get_now() - start_time) / 1ms, 500);
    EXPECT_GT(get_record().generation, generation);
    EXPECT_EQ(get_record().owner, "a");
    co_return co_await (co_await connect_run(gateway, run))->write(0, make_block(2));
  });
}

TEST_F(OwnershipTest, OwnersHostEndsTheWriterOfASilentGatewayWithinFourSeconds) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    bool has_written = false;
    std::optional<Result<void>> late_write;
    Machine silent(simulator, fabric, "silent", [&](Network& network) -> Task<void> {
      VolumeClient client(network, {.controllers = cluster.get_controller_addresses()});
      const Connection writer = co_await connect(client, "a");
      has_written = (co_await writer->write(0, make_block(1))).has_value();
      co_await sleep_for(1s);
      late_write = co_await writer->write(0, make_block(7));
    });
    while (!has_written) co_await sleep_for(1ms);
    silent.pause_process();
    const Generation generation = get_record().generation;
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "b")), HasSubstr("is owned by a"));
    EXPECT_EQ(get_record().generation, generation);

    const TimePoint start_time = get_now();
    const Connection successor = co_await connect(gateway, "a");
    EXPECT_LT((get_now() - start_time) / 1ms, 4000);
    EVAC_CO_TRY(co_await successor->write(0, make_block(2)));
    silent.resume_process();
    while (!late_write) co_await sleep_for(1ms);
    EXPECT_TRUE(!*late_write && late_write->error().code == ErrorCode::fenced);
    EXPECT_EQ(co_await read_block(successor), 2);
    co_return {};
  });
}

TEST_F(OwnershipTest, FenceNamesServersThatCanStillAcknowledgeAWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    for (const DiskId disk : entry.current) get_server(disk).pause_process();
    EXPECT_THAT(co_await fence_volume(gateway), testing::SizeIs(3));
    get_server(entry.current[0]).resume_process();
    // No write can be acknowledged now, but only one server stores the fence.
    const auto response = co_await gateway.get_controllers().call(
        FenceVolumeRequest{extent.volume, map.get_revision(), "a"}, 30s);
    EXPECT_THAT(response ? "" : response.error().message, HasSubstr("the change has been made"));
    get_server(entry.current[1]).resume_process();
    EXPECT_THAT(co_await fence_volume(gateway), ElementsAre());
    co_return {};
  });
}

TEST_F(OwnershipTest, FenceFailsIfVolumeIsPurgedBeforeItsServersAreFenced) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    for (Machine& server : cluster.get_servers()) server.pause_process();
    const auto purge_volume = [&]() -> Task<void> {
      while (get_record().has_owner()) co_await sleep_for(1ms);
      EXPECT_FALSE(co_await other.get_controllers().call(
          DeleteVolumeRequest{.volume = extent.volume, .is_purge = true}));
      EXPECT_EQ(map.find_volume(extent.volume), nullptr);
    };
    TaskScope purge;
    purge.spawn(purge_volume());
    const auto response = co_await other.get_controllers().call(
        FenceVolumeRequest{extent.volume, map.get_revision(), "a"}, 30s);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::not_found);
    co_await purge.join();
    co_return {};
  });
}

TEST_F(OwnershipTest, DisplacesOwnerAfterAMinuteInWhichTheClusterServes) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const Connection waiting = co_await connect(other, "b");
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    co_await sleep_for(20s);
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await sleep_for(58s);
    EXPECT_THAT(co_await get_refusal(waiting), HasSubstr("is owned by a"));
    co_await sleep_for(7s);
    EXPECT_THAT(co_await get_refusal(waiting), HasSubstr("reconnect"));
    EXPECT_THAT(get_record().fences.owners, ElementsAre("a"));
    EXPECT_THAT(co_await get_refusal(waiting), HasSubstr("reconnect"));
    co_return co_await (co_await connect(other, "b"))->write(0, make_block(2));
  });
}

TEST_F(OwnershipTest, KeepsIdleOwnerThatOnlyOneControllerHears) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const std::vector<std::string> addresses = cluster.get_controller_addresses();
    VolumeClient gateway(*client_network, {.controllers = {addresses[0]}});
    VolumeClient other(*client_network, {.controllers = {addresses[1]}});
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    co_await sleep_for(80s);
    EXPECT_THAT(co_await get_refusal(co_await connect(other, "b")), HasSubstr("is owned by a"));
    EXPECT_THAT(co_await get_refusal(co_await connect(other, "a")), HasSubstr("reconnect"));
    co_return co_await owner->write(0, make_block(2));
  });
}

TEST_F(OwnershipTest, FencesPresentConnectionsOfSharedVolume) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    const Connection present = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await present->write(0, make_block(1)));
    EXPECT_THAT(co_await fence_volume(gateway), ElementsAre());
    EXPECT_THAT(co_await get_refusal(present), HasSubstr("reconnect"));
    const Connection later = co_await connect(gateway, "a");
    EXPECT_EQ(co_await read_block(later), 1);
    co_return co_await later->write(0, make_block(2));
  });
}

TEST_F(OwnershipTest, RefusesWriterThatReusesItsVersions) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection restored = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await restored->write(0, make_block(1)));
    // What the client wrote between a snapshot of its virtual machine and the return to it.
    for (const DiskId disk : entry.current) {
      EVAC_CO_TRY(co_await write_block(gateway, disk, get_record().generation, 7, 100));
    }
    EXPECT_THAT(co_await get_refusal(restored), HasSubstr("reconnect"));
    co_return co_await (co_await connect(gateway, "a"))->write(0, make_block(2));
  });
}

}  // namespace
}  // namespace evac::simulation::ownership_test
