// Requests that arrive by the thousand must not multiply the controllers' work.

#include "fleet/model_cluster.h"
#include "net/rpc/frame_queue.h"
#include "net/rpc/rpc_server.h"
#include "protocol/shard_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::request_burst_test {
namespace {

using HedgingTest = ScriptedTest;

TEST_F(HedgingTest, AsksAnotherControllerOnlyAfterALastingOverload) {
  run_script([](Network& network) -> Task<Result<void>> {
    const std::vector<std::string> addresses{"client:1", "client:2"};
    TimePoint overload_end = get_now() + 100ms;
    size_t duplicate_count = 0;
    std::array<RpcServer, 2> servers;
    servers[0].add_handler<ProbeShardRequest>(
        [&](const ProbeShardRequest& /*request*/) -> Task<Result<EmptyResponse>> {
          if (get_now() < overload_end) co_return make_error(ErrorCode::overloaded, "overloaded");
          co_return EmptyResponse{};
        });
    servers[1].add_handler<ProbeShardRequest>(
        [&](const ProbeShardRequest& /*request*/) -> Task<Result<EmptyResponse>> {
          ++duplicate_count;
          co_return EmptyResponse{};
        });
    for (size_t index = 0; index < servers.size(); ++index) {
      servers[index].start(EVAC_CO_TRY(network.listen(addresses[index])));
    }
    RpcClientPool connections(network);
    ControllerClient controllers(connections, addresses);
    EVAC_CO_TRY(co_await controllers.call(ProbeShardRequest{}, 10s, 0));
    EXPECT_EQ(duplicate_count, 0);

    overload_end = TimePoint::max();
    EVAC_CO_TRY(co_await controllers.call(ProbeShardRequest{}, 10s, 0));
    EXPECT_EQ(duplicate_count, 1);
    co_return {};
  });
}

TEST_F(HedgingTest, WaitsForAnOverloadedControllerUpToTwelveTimeouts) {
  script_timeout = 10min;
  run_script([](Network& network) -> Task<Result<void>> {
    ErrorCode code = ErrorCode::overloaded;
    TimePoint overload_end = get_now() + 100s;
    RpcServer server;
    server.add_handler<ProbeShardRequest>(
        [&](const ProbeShardRequest& /*request*/) -> Task<Result<EmptyResponse>> {
          if (get_now() < overload_end) co_return make_error(code, "refused");
          co_return EmptyResponse{};
        });
    server.start(EVAC_CO_TRY(network.listen("client:1")));
    RpcClientPool connections(network);
    ControllerClient controllers(connections, {"client:1"});
    EXPECT_TRUE(co_await controllers.call(ProbeShardRequest{}, 10s));

    overload_end = TimePoint::max();
    TimePoint start_time = get_now();
    EXPECT_FALSE(co_await controllers.call(ProbeShardRequest{}, 10s));
    EXPECT_EQ(get_now() - start_time, 120s);

    code = ErrorCode::retry;
    start_time = get_now();
    EXPECT_FALSE(co_await controllers.call(ProbeShardRequest{}, 10s));
    EXPECT_EQ(get_now() - start_time, 10s);
    co_return {};
  });
}

TEST_F(HedgingTest, SendsNoPingToAControllerThatHasReportedOverload) {
  run_script([](Network& network) -> Task<Result<void>> {
    const std::unique_ptr<Listener> listener = EVAC_CO_TRY(network.listen("client:1"));
    size_t request_count = 0;
    std::array<size_t, 2> ping_counts{};
    const auto serve_connection = [&]() -> Task<void> {
      const std::unique_ptr<Stream> stream = co_await listener->accept();
      StreamReader reader(*stream);
      FrameQueue writer(*stream);
      const auto send_output = [&]() -> Task<void> { co_await writer.run(); };
      const auto refuse_request = [&](uint16_t method, uint64_t call_id) -> Task<void> {
        co_await sleep_for(80ms);
        writer.add_frame({FrameKind::error, method, call_id,
                          encode_message(Error{ErrorCode::overloaded, "overloaded"})});
      };
      TaskScope tasks;
      tasks.spawn(send_output());
      writer.add_frame({FrameKind::keepalive, 0, 0, encode_message(Greeting{})});
      while (const Result<Frame> frame = co_await read_frame(reader)) {
        if (frame->method == kPingMethod) {
          ++ping_counts[request_count > 2 ? 1 : 0];
          writer.add_frame({FrameKind::response, kPingMethod, frame->call_id, {}});
        } else {
          ++request_count;
          tasks.spawn(refuse_request(frame->method, frame->call_id));
        }
      }
    };
    TaskScope server;
    server.spawn(serve_connection());
    RpcClientPool connections(network);
    connections.get_peers().enable_pings();
    ControllerClient controllers(connections, {"client:1"});
    EXPECT_FALSE(co_await controllers.call(ProbeShardRequest{}, 1s));
    EXPECT_GT(request_count, 5);
    EXPECT_GT(ping_counts[0], 0);
    EXPECT_EQ(ping_counts[1], 0);
    co_return {};
  });
}

using OverloadedControllerTest = ScriptedClusterTest;

TEST_F(OverloadedControllerTest, DelaysAWritableOpenBeyondItsTimeout) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "volume"));
    RpcClient& controller =
        client.get_connections().get_client(cluster.get_controller_addresses()[0]);
    const TimePoint overload_end = get_now() + 45s;
    RpcServer proxy;
    proxy.set_default_handler([&](Frame& frame, const RpcServer::Peer&) -> Task<Result<Encoder>> {
      if (Method{frame.method} == Method::activate_session && get_now() < overload_end) {
        co_return make_error(ErrorCode::overloaded, "overloaded");
      }
      const Frame response =
          EVAC_CO_TRY(co_await controller.exchange_frames(frame.method, {.body = frame.body}));
      co_return Encoder{.body = response.body};
    });
    proxy.start(EVAC_CO_TRY(client_network->listen("client:1")));
    VolumeClient delayed_client(*client_network, {.controllers = {"client:1"}});
    const auto volume = EVAC_CO_TRY(co_await delayed_client.open_volume("volume"));
    EXPECT_GE(get_now(), overload_end);
    co_return co_await volume->write(0, make_block(1));
  });
}

TEST_F(OverloadedControllerTest, OmitsOnlyTheUpdatesOfRecentViewsWithAnotherSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Revision old_revision = database.get_revision();
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "volume")).id;
    const DiskId disk = map.find_entry({id, 0})->current[0];
    co_await sleep_for(2s);
    RpcClient& controller =
        client.get_connections().get_client(cluster.get_controller_addresses()[0]);
    /// Returns true if the response has an update.
    const auto send_heartbeat = [&](Revision revision, bool has_other_source) -> Task<bool> {
      const auto response =
          co_await controller.call(HeartbeatRequest{.cluster_id = map.get_cluster()->id,
                                                    .shard_instance = get_random().draw_uuid(),
                                                    .revision = revision,
                                                    .disks = {{disk}},
                                                    .has_other_source = has_other_source});
      co_return response.value().revision >= revision;
    };
    const auto probe_controller = [&](size_t waiting_count, bool is_recent,
                                      bool has_other_source) -> Task<bool> {
      std::vector<Task<bool>> heartbeats;
      while (heartbeats.size() < waiting_count) {
        heartbeats.push_back(send_heartbeat(old_revision, false));
      }
      heartbeats.push_back(
          send_heartbeat(is_recent ? database.get_revision() : old_revision, has_other_source));
      co_return (co_await wait_for_all(std::move(heartbeats))).back();
    };
    EXPECT_TRUE(co_await probe_controller(0, true, true));
    EXPECT_FALSE(co_await probe_controller(800, true, true));
    EXPECT_TRUE(co_await probe_controller(800, false, true));
    EXPECT_TRUE(co_await probe_controller(800, true, false));
    co_return {};
  });
}

TEST_F(HedgingTest, ShardsLeaveAnUpdateSourceForEveryOtherController) {
  run_script([](Network& network) -> Task<Result<void>> {
    RpcClientPool connections(network);
    const std::vector<std::string> addresses{"client:1", "client:2", "client:3"};
    std::set<std::string> sources;
    for (uint64_t hash = 0; hash < 100; ++hash) {
      ControllerClient controllers(connections, addresses);
      const std::string former_source = controllers.get_update_source().get_address();
      controllers.avoid_update_source(connections.get_client(addresses[0]), hash);
      const std::string& source = controllers.get_update_source().get_address();
      if (former_source == addresses[0]) {
        sources.insert(source);
      } else {
        EXPECT_EQ(source, former_source);
      }
    }
    EXPECT_EQ(sources, (std::set{addresses[1], addresses[2]}));
    co_return {};
  });
}

using DuplicateCreationTest = ScriptedClusterTest;

TEST_F(DuplicateCreationTest, ContinuesOnlyOnceTheFirstControllerMakesNoProgress) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const CreateVolumeRequest request{
        .name = "volume", .size_bytes = 64 * kExtentSize, .creation_id = get_random().draw_uuid()};
    const auto call_controller = [&](size_t index) {
      return client.get_connections()
          .get_client(cluster.get_controller_addresses()[index])
          .call(request);
    };
    std::optional<Result<VolumeRecord>> duplicate;
    const auto send_request = [&](size_t index) -> Task<void> {
      duplicate = co_await call_controller(index);
    };
    TaskScope first_request;
    first_request.spawn(send_request(0));
    while (map.find_volume(request.name) == nullptr) co_await sleep_for(10us);
    cluster.get_controllers()[0].pause_process();
    const VolumeId id = map.find_volume(request.name)->id;

    TaskScope second_request;
    second_request.spawn(send_request(1));
    co_await sleep_for(300ms);
    EXPECT_EQ(map.get_extent_count(id), 0);
    co_await second_request.join();
    EXPECT_EQ(EVAC_CO_TRY(*duplicate).state, VolumeState::ready);
    co_return {};
  });
}

TEST(RestartBurstTest, RegistersKnownDisksInSharedCommits) {
  constexpr size_t kServerCount = 24;
  fleet::ModelCluster cluster(1);
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster.add_shard({.server = fmt::format("server-{}", index),
                       .rack = "rack",
                       .firmwares = {"FW"},
                       .capacity_bytes = 100 * kGiB});
  }
  cluster.wait_for_shards();
  const MapState& map = cluster.get_map();
  const std::map<DiskId, DiskRecord> former_records = map.get_disks();
  for (const auto& [id, record] : former_records) cluster.restart_server(record.server, 10ms);
  cluster.run_for(2s);
  std::set<Revision> revisions;
  for (const auto& [id, record] : map.get_disks()) {
    EXPECT_NE(record.shard_instance, former_records.at(id).shard_instance);
    EXPECT_TRUE(record.is_online());
    revisions.insert(map.make_condition(make_disk_key(id)).revision);
  }
  EXPECT_LE(revisions.size(), kServerCount / 2);
}

TEST(RestartBurstTest, MarksOnlyTheAbsentServerOfflineWhileRegistrationsWait) {
  constexpr size_t kServerCount = 600;
  fleet::ModelCluster cluster(1);
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster.add_shard({.server = fmt::format("server-{}", index),
                       .rack = "rack",
                       .firmwares = {"FW"},
                       .capacity_bytes = 100 * kGiB});
  }
  cluster.wait_for_shards();
  const MapState& map = cluster.get_map();
  cluster.set_map_conditions({.watch_lag_probability = 1, .maximum_watch_lag = 200ms});
  for (const auto& [id, record] : map.get_disks()) {
    cluster.restart_server(record.server, id == DiskId{1} ? Duration(1h) : 10ms);
  }
  cluster.restart_controller();
  cluster.run_for(30s);
  std::vector<DiskId> offline_disks;
  for (const auto& [key, event] : map.get_events()) {
    if (event.kind == "offline") offline_disks.push_back(event.disk);
  }
  EXPECT_EQ(offline_disks, std::vector{DiskId{1}});
}

}  // namespace
}  // namespace evac::simulation::request_burst_test
