// Directed tests of when the leader starts moves.

#include "controller/placement.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

class MoveSchedulerTest : public ScriptedClusterTest {};

TEST_F(MoveSchedulerTest, StartsDrainWithoutWaitingForPollInterval) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await create_volume(client, "volume", 32 * kExtentSize));
    for (uint32_t number = 1; number <= map.get_disks().size(); ++number) {
      const DiskId disk{number};
      EXPECT_FALSE(map.get_disk_extents(disk).empty());
      EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {disk}}));
      co_await sleep_for(5ms);
      EXPECT_EQ(map.get_moving_extents().size(), map.get_disk_extents(disk).size());
      co_await sleep_for(1s + number * 7ms);
      EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::undrain, {disk}}));
    }
    co_return {};
  });
}

TEST_F(MoveSchedulerTest, StartsMovesWhileOthersCommitTheirCutover) {
  ExtentSet moving_extents;
  size_t peak_move_count = 0;
  // The moves that one transaction starts and those that it ends run at the same time.
  database.add_observer([&](const std::vector<KeyValue>& /*changes*/, Revision /*revision*/) {
    moving_extents.insert(map.get_moving_extents().begin(), map.get_moving_extents().end());
    peak_move_count = std::max(peak_move_count, moving_extents.size());
    moving_extents = map.get_moving_extents();
  });
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kVolumeSize = 1024 * kExtentSize;
    EVAC_CO_TRY(co_await create_volume(client, "volume", kVolumeSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kVolumeSize; offset += kExtentSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    database.set_conditions({.watch_lag_probability = 1, .maximum_watch_lag = 20ms});
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
    while (!map.get_disk_extents(DiskId{1}).empty()) co_await sleep_for(100ms);
    co_return {};
  });
  EXPECT_GT(peak_move_count, (map.get_disks().size() - 1) * get_moves_per_disk(*map.get_cluster()));
}

}  // namespace
}  // namespace evac::simulation
