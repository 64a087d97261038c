// The status from a controller whose view differs from that of the others.

#include "simulation/scripted_cluster.h"

namespace evac::simulation::lagging_controller_test {
namespace {

using LaggingControllerTest = ScriptedClusterTest;

TEST_F(LaggingControllerTest, CountsTheCopiesOfAShardWhoseHeartbeatWaitsForTheMapStore) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "a", 16 * kExtentSize));
    co_await sleep_for(1s);
    const size_t index = cluster.get_controllers()[0].get_host() == map.get_leader()->name ? 1 : 0;
    fabric.block_link(cluster.get_controllers()[index].get_host(), MapDatabase::kHost);
    RpcClientPool connections(*client_network);
    ControllerClient follower(connections, {cluster.get_controller_addresses()[index]});
    for (int count = 0; count < 50; ++count) {
      EXPECT_EQ(EVAC_CO_TRY(co_await follower.call(GetStatusRequest{})).min_copies, 3);
      co_await sleep_for(100ms);
    }
    co_return {};
  });
}

TEST_F(LaggingControllerTest, DoesNotAddItsOwnMissingServerToThatOfTheLeader) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "a", 16 * kExtentSize));
    const ReplicaSet members = map.find_entry({map.get_volumes().begin()->first, 0})->current;
    for (size_t index = 0; index < members.size(); ++index) {
      fabric.block_link(get_server(members[index]).get_host(),
                        cluster.get_controllers()[index].get_host());
    }
    RpcClientPool connections(*client_network);
    size_t response_count = 0;
    for (int count = 0; count < 50; ++count) {
      co_await sleep_for(100ms);
      for (const std::string& address : cluster.get_controller_addresses()) {
        const auto status = co_await connections.get_client(address).call(GetStatusRequest{});
        if (!status) continue;
        ++response_count;
        EXPECT_GE(status->min_copies, 2);
      }
    }
    EXPECT_GE(response_count, 45);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::lagging_controller_test
