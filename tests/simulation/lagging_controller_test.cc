// A controller whose map is older than the shards' views.

#include "simulation/scripted_cluster.h"

namespace evac::simulation {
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

}  // namespace
}  // namespace evac::simulation
