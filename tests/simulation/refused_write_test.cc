// A write that is refused as fenced never takes effect; see docs/design/takeover.md.

#include "simulation/scripted_takeover.h"

namespace evac::simulation::refused_write_test {
namespace {

class RefusedWriteTest : public ScriptedTakeoverTest {
 protected:
  /// Fences the volume without the knowledge of the gateways of the script.
  Task<void> fence_from_another_host() {
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), "client");
    }
    bool is_fenced = false;
    const Machine host(simulator, fabric, "operator", [&](Network& network) -> Task<void> {
      VolumeClient client(network, {.controllers = cluster.get_controller_addresses()});
      EXPECT_THAT(co_await fence_volume(client), testing::IsEmpty());
      is_fenced = true;
    });
    while (!is_fenced) co_await sleep_for(1ms);
  }

  void reconnect_controllers() {
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link(controller.get_host(), "client");
    }
  }

  /// Tells the replicas of `extent` of a later writer, as its read does.
  Task<Result<void>> fence_replicas(VolumeClient& client) {
    co_return co_await run_concurrently(
        kReplicaCount, kReplicaCount, [&](size_t index) -> Task<Result<void>> {
          EVAC_CO_TRY(co_await call_replica(client, entry.current[index], Generation{1'000'000},
                                            ReadBlockRequest{.is_version_only = true}));
          co_return {};
        });
  }

  /// Lets only the holder store a write of the fenced `owner`, and leaves its peers cut off from
  /// it.
  Task<Result<void>> refuse_write_of_lagging_replica(VolumeClient& gateway, Connection owner) {
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    // Only the fenced gateway reaches this server.
    for (const auto* machines : {&cluster.get_controllers(), &cluster.get_servers()}) {
      for (const Machine& machine : *machines) {
        if (&machine != &get_holder())
          fabric.block_link(machine.get_host(), get_holder().get_host());
      }
    }
    co_await fence_from_another_host();
    // The others answer only after the query for a fence has timed out.
    const std::array others = {entry.current[1], entry.current[2]};
    for (const DiskId disk : others) fabric.block_link(get_server(disk).get_host(), "client");
    std::optional<std::string> refusal;
    TaskScope write;
    write.spawn(internal::store_result(get_refusal(owner), refusal));
    co_await sleep_for(260ms);
    const auto stored = EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0]));
    EXPECT_EQ(stored.block.version.minor, 2);
    for (const DiskId disk : others) fabric.unblock_link(get_server(disk).get_host(), "client");
    reconnect_controllers();
    co_await write.join();
    EXPECT_THAT(*refusal, testing::HasSubstr("refused"));
    co_return {};
  }

  void reconnect_holder() {
    for (const Machine& server : cluster.get_servers()) {
      if (&server != &get_holder()) fabric.unblock_link(server.get_host(), get_holder().get_host());
    }
  }

  static std::optional<ErrorCode> get_error_code(const Result<void>& result) {
    return result ? std::nullopt : std::optional(result.error().code);
  }
};

TEST_F(RefusedWriteTest, WriteThatTheReplicasAreStoringHasAnUnknownOutcome) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    std::optional<Result<void>> result;
    TaskScope write;
    write.spawn(internal::store_result(owner->write(0, make_block(2)), result));
    co_await sleep_for(1us);
    EVAC_CO_TRY(co_await fence_replicas(gateway));
    co_await write.join();
    EXPECT_EQ(co_await read_block(owner), 2);
    EXPECT_EQ(get_error_code(*result), ErrorCode::unavailable);
    EXPECT_THAT(co_await get_refusal(owner), testing::HasSubstr("refused"));
    co_return {};
  });
}

TEST_F(RefusedWriteTest, WriteOfWhichOnlyAPartIsRefusedHasAnUnknownOutcome) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    constexpr uint64_t kSize = 32 * kExtentSize;
    EVAC_CO_TRY(co_await gateway.get_controllers().call(GrowVolumeRequest{extent.volume, kSize}));
    const Connection owner = co_await connect(gateway, "a");
    const Buffer data = Buffer::copy_from(std::vector(kSize, std::byte{1}));
    EVAC_CO_TRY(co_await owner->write(0, data));
    // The extents without the holder's server are acknowledged before the fence.
    fabric.block_link("client", get_holder().get_host());
    std::optional<Result<void>> result;
    TaskScope write;
    write.spawn(internal::store_result(owner->write(0, data), result));
    co_await sleep_for(50ms);
    const std::unique_ptr<Network> network = fabric.create_network("other");
    VolumeClient other(*network, {.controllers = cluster.get_controller_addresses()});
    EVAC_CO_TRY(co_await fence_replicas(other));
    fabric.unblock_link("client", get_holder().get_host());
    co_await write.join();
    EXPECT_EQ(get_error_code(*result), ErrorCode::unavailable);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, WriteThatALaggingReplicaStoresIsDiscardedBeforeItIsRefused) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    const Connection reader = co_await connect(other, "b", true);
    EVAC_CO_TRY(co_await refuse_write_of_lagging_replica(gateway, owner));
    get_server(entry.current[1]).stop_process(StopKind::kill);
    reconnect_holder();
    co_await expect_reads(reader, 1);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, WriteThatTwoLaggingReplicasStoreBesideASlowOneIsDiscarded) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    // With further extents, three servers store the fence although two members miss it.
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        GrowVolumeRequest{extent.volume, 32 * kExtentSize}));
    const Connection owner = co_await connect(gateway, "a");
    const Connection reader = co_await connect(other, "b", true);
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const std::array lagging_disks = {entry.current[0], entry.current[1]};
    const auto change_links = [&](auto change_link) {
      for (const auto* machines : {&cluster.get_controllers(), &cluster.get_servers()}) {
        for (const Machine& machine : *machines) {
          for (const DiskId disk : lagging_disks)
            (fabric.*change_link)(machine.get_host(), get_server(disk).get_host());
        }
      }
    };
    change_links(&NetworkFabric::block_link);
    co_await fence_from_another_host();
    const std::string slow_host = get_server(entry.current[2]).get_host();
    fabric.block_link(slow_host, "client");
    std::optional<Result<void>> result;
    TaskScope write;
    write.spawn(internal::store_result(owner->write(0, make_block(2)), result));
    co_await sleep_for(260ms);
    for (const DiskId disk : lagging_disks)
      EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(gateway, disk)).block.version.minor, 2);
    change_links(&NetworkFabric::unblock_link);
    fabric.unblock_link(slow_host, "client");
    reconnect_controllers();
    co_await write.join();
    EXPECT_EQ(get_error_code(*result), ErrorCode::fenced);
    co_await expect_reads(reader, 1);
    co_return {};
  });
}

/// The parameter is the index of the drained member.
class DrainAfterRefusalTest : public RefusedWriteTest,
                              public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(, DrainAfterRefusalTest, testing::Values(0, 1, 2));

TEST_P(DrainAfterRefusalTest, SpreadsNoRefusedWriteThatOnlyOneReplicaHolds) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await refuse_write_of_lagging_replica(gateway, owner));
    reconnect_holder();
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link(controller.get_host(), get_holder().get_host());
    }
    // No read decides the block before the drain has copied it.
    EVAC_CO_TRY(co_await drain_disk(other, entry.current[GetParam()]));
    co_await expect_reads(co_await connect(other, "b", true), 1);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, GatewayWithoutControllersHoldsAWriteBesideALaggingAndASilentServer) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), get_holder().get_host());
    }
    co_await fence_from_another_host();
    get_server(entry.current[1]).pause_process();
    std::optional<Result<void>> result;
    TaskScope write;
    write.spawn(internal::store_result(owner->write(0, make_block(2)), result));
    co_await sleep_for(5s);
    // Only a controller can tell a fence from a barrier.
    EXPECT_FALSE(result.has_value());
    reconnect_controllers();
    co_await write.join();
    EXPECT_EQ(get_error_code(*result), ErrorCode::fenced);
    const auto stored = EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0]));
    EXPECT_EQ(stored.block.data.get_span().back(), std::byte{1});
    co_return {};
  });
}

TEST_F(RefusedWriteTest, SharedWriteAfterAFenceThatFollowsAConnectionResetIsRefused) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    entry = *map.find_entry(extent);
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), get_holder().get_host());
    }
    co_await sleep_for(700ms);
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    // The controllers thereby forget the report of the writer.
    fabric.reset_connections("client", 1);
    co_await fence_from_another_host();
    EXPECT_EQ(get_error_code(co_await writer->write(0, make_block(2))), ErrorCode::fenced);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, GatewayThatMissedAFenceOpensNoSharedVolumeForWriting) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    co_await writer->close();
    co_await fence_from_another_host();
    const OpenOptions later_token{.token = make_session_token(get_record())};
    for (const OpenOptions& options : {OpenOptions{}, later_token}) {
      const auto opened = co_await gateway.open_volume("volume", options);
      EXPECT_TRUE(!opened && opened.error().code == ErrorCode::unavailable);
    }
    EXPECT_TRUE(co_await gateway.open_volume("volume", {.is_read_only = true}));
    reconnect_controllers();
    co_await sleep_for(kStartTime);
    const Connection later_writer =
        EVAC_CO_TRY(co_await gateway.open_volume("volume", later_token));
    co_return co_await later_writer->write(0, make_block(2));
  });
}

TEST_F(RefusedWriteTest, TokenThatIsLaterThanTheCachedRecordOfASharedVolumeNeedsAController) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    OpenOptions options{.token = make_session_token(get_record())};
    stop_controllers();
    const Connection writer = EVAC_CO_TRY(co_await gateway.open_volume("volume", options));
    EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
    // As after a fence that has reached no replica yet.
    options.token.limit = Generation{std::to_underlying(options.token.limit) + 1};
    const auto opened = co_await gateway.open_volume("volume", options);
    EXPECT_TRUE(!opened && opened.error().code == ErrorCode::unavailable);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, ReplicasThatLagBehindTheFenceDoNotConfirmARefusal) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(1)));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      // The server thereby learns the addresses of its peers.
      co_await restart_server(gateway, disk);
    }
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(1)));
    // The gateway's reports thereby stay valid, so it sends the write without a query.
    for (Machine& controller : cluster.get_controllers()) controller.pause_process();
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.latency = 1700ms});
      fabric.block_link(get_holder().get_host(), get_server(disk).get_host());
    }
    EVAC_CO_TRY(co_await call_replica(gateway, entry.current[0], Generation{1'000'000},
                                      ReadBlockRequest{.is_version_only = true}));
    EXPECT_EQ(get_error_code(co_await owner->write(0, make_block(2))), ErrorCode::unavailable);
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.heal = true});
      fabric.unblock_link(get_holder().get_host(), get_server(disk).get_host());
    }
    for (Machine& controller : cluster.get_controllers()) controller.resume_process();
    co_await sleep_for(10s);
    EXPECT_EQ(co_await read_block(owner), 2);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, SharedWriteThatAFenceInterruptsEndsAtOnce) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    entry = *map.find_entry(extent);
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    for (const DiskId disk : entry.current) {
      cluster.inject_faults(get_slot(disk), {.latency = 20ms});
    }
    std::optional<Result<void>> result;
    TaskScope write;
    write.spawn(internal::store_result(writer->write(0, make_block(2)), result));
    co_await sleep_for(5ms);
    EVAC_CO_TRY(co_await fence_replicas(gateway));
    co_await sleep_for(1s);
    EXPECT_EQ(result.and_then(get_error_code), ErrorCode::unavailable);
    co_return {};
  });
}

TEST_F(RefusedWriteTest, WriteToASharedVolumeAfterTheFenceIsNotSentToALaggingServer) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{"volume", kExtentSize, true};
    extent.volume = EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id;
    entry = *map.find_entry(extent);
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), get_holder().get_host());
      fabric.block_link(get_holder().get_host(), controller.get_host());
    }
    // The fence does not wait for a server that is silent already.
    co_await sleep_for(700ms);
    co_await fence_volume(gateway);
    EXPECT_THAT(co_await get_refusal(writer), testing::HasSubstr("refused"));
    const auto stored = EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0]));
    EXPECT_EQ(stored.block.data.get_span().back(), std::byte{1});
    get_server(entry.current[1]).stop_process(StopKind::kill);
    // The reads need the lagging server in a new write set.
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link(controller.get_host(), get_holder().get_host());
      fabric.unblock_link(get_holder().get_host(), controller.get_host());
    }
    co_await sleep_for(100ms);
    co_await expect_reads(writer, 1);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::refused_write_test
