// Holds with a label beside controllers of release 0.4, which refuse them.

#include "client/snapshot_holder.h"

#include "net/rpc/rpc_server.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::snapshot_holder_test {
namespace {

using SnapshotHolderTest = ScriptedTest;

TEST_F(SnapshotHolderTest, LabeledHoldReachesTheOnlyUpgradedController) {
  run_script([](Network& network) -> Task<Result<void>> {
    const std::vector<std::string> addresses{"client:1", "client:2", "client:3"};
    size_t upgraded_index = 0;
    std::set<Uuid> held_snapshots;
    std::array<RpcServer, 3> servers;
    for (size_t index = 0; index < servers.size(); ++index) {
      servers[index].add_handler<HoldSnapshotsRequest>(
          [&, index](const HoldSnapshotsRequest& request) -> Task<Result<EmptyResponse>> {
            if (index != upgraded_index)
              co_return make_error(ErrorCode::permission_denied, "label");
            // This exceeds the hedge delay, so a refusal arrives first.
            co_await sleep_for(1s);
            if (request.is_release) {
              held_snapshots.erase(request.snapshots.at(0).uuid);
            } else {
              held_snapshots.insert(request.snapshots.at(0).uuid);
            }
            co_return EmptyResponse{};
          });
      servers[index].start(EVAC_CO_TRY(network.listen(addresses[index])));
    }
    RpcClientPool connections(network);
    ControllerClient controllers(connections, addresses);
    SnapshotHolder holder(controllers, VolumeRecord(), "backup-01234567@vault");
    for (; upgraded_index < servers.size(); ++upgraded_index) {
      const Uuid snapshot = get_random().draw_uuid();
      EVAC_CO_TRY(co_await holder.hold_only(snapshot, snapshot));
      EXPECT_EQ(held_snapshots, std::set{snapshot});
    }
    const Result<void> refused = co_await holder.release_all();
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::permission_denied);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_holder_test
