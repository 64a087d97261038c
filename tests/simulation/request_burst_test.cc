// Requests that arrive by the thousand must not multiply the controllers' work.

#include "fleet/model_cluster.h"
#include "net/rpc/rpc_server.h"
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

}  // namespace
}  // namespace evac::simulation::request_burst_test
