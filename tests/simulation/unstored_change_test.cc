// A command must not succeed while a loss of the map can undo it.

#include <gmock/gmock.h>

#include "protocol/loss_messages.h"
#include "protocol/ownership_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::unstored_change_test {
namespace {

class UnstoredChangeTest : public MapRecoveryTest {
 protected:
  using MapRecoveryTest::MapRecoveryTest;

  void delay_disk(DiskSlot& slot) { cluster.inject_faults(slot, {.hang = Hang{2s}}); }

  void delay_all_disks() {
    for (DiskSlot& slot : cluster.get_slots()) delay_disk(slot);
  }

  /// Rebuilds the map from what the running servers have stored durably at this moment.
  Task<Result<void>> rebuild_after_power_loss() {
    std::vector<Machine*> servers;
    for (Machine& server : cluster.get_servers()) {
      if (!server.is_running()) continue;
      server.stop_process(StopKind::power_loss);
      servers.push_back(&server);
    }
    EVAC_CO_TRY(co_await rebuild_from(servers));
    co_return {};
  }
};

TEST_F(UnstoredChangeTest, FenceSurvivesAMapLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2 * kReportLifetime);
    const std::string owner = load_map().find_volume(id)->owner;
    delay_all_disks();
    EVAC_CO_TRY(co_await call_controller(FenceVolumeRequest{id, database.get_revision(), owner}));
    EVAC_CO_TRY(co_await rebuild_after_power_loss());
    EXPECT_THAT(load_map().find_volume(id)->fences.owners, testing::ElementsAre(owner));
    co_return {};
  });
}

TEST_F(UnstoredChangeTest, FenceFailsWhileOnlyOneServerHasStoredIt) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::string owner = load_map().find_volume(id)->owner;
    const std::vector<Machine*> members = list_members({id, 0});
    // The extent then has no target for a repair.
    for (Machine* server : list_other_servers(members)) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, list_other_servers(members)));
    for (Machine* server : {members[0], members[1]}) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);

    const auto result =
        co_await call_controller(FenceVolumeRequest{id, database.get_revision(), owner});
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("can undo it"));
    EXPECT_THAT(load_map().find_volume(id)->fences.owners, testing::ElementsAre(owner));
    co_await start_servers({members[0]});
    EVAC_CO_TRY(co_await call_controller(FenceVolumeRequest{id, database.get_revision(), owner}));
    co_return {};
  });
}

TEST_F(UnstoredChangeTest, GrowthSurvivesAMapLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(kStartTime);
    delay_all_disks();
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{id, 2 * kExtentSize}));
    EVAC_CO_TRY(co_await rebuild_after_power_loss());
    EXPECT_EQ(load_map().find_volume(id)->size_bytes, 2 * kExtentSize);
    co_return {};
  });
}

TEST_F(UnstoredChangeTest, AcceptedLossOfFailedDisksSurvivesAMapLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = stop_members({id, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    delay_all_disks();
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{id, {0}}));
    EVAC_CO_TRY(co_await rebuild_after_power_loss());
    co_return co_await expect_value("scans", 0, 1);
  });
}

TEST_F(UnstoredChangeTest, AcceptedLossOfUnconfirmedExtentsSurvivesAMapLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members)));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    delay_all_disks();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {id}}));
    EVAC_CO_TRY(co_await rebuild_after_power_loss());
    co_return co_await expect_value("scans", 0, 1);
  });
}

/// Has two groups of disks; see DiskGrouping.
class GroupedUnstoredChangeTest : public UnstoredChangeTest {
 protected:
  GroupedUnstoredChangeTest()
      : UnstoredChangeTest({.disks_per_server = 11, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(GroupedUnstoredChangeTest, DrainSurvivesAMapLossIfOnlyAnotherGroupCommitsQuickly) {
  run_operator([&]() -> Task<Result<void>> {
    const DiskId drained_id{1};
    const DiskGrouping grouping{2, true};
    const MapState state = load_map();
    for (DiskSlot& slot : cluster.get_slots()) {
      const auto disks =
          state.list_server_disks(cluster.get_servers()[slot.server_index].get_host());
      const DiskId id = (*std::ranges::find(disks, slot.path, &DiskRecord::path))->id;
      if (grouping.get_group(id) == grouping.get_group(drained_id)) delay_disk(slot);
    }
    EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::drain, {drained_id}}));
    EVAC_CO_TRY(co_await rebuild_after_power_loss());
    EXPECT_TRUE(load_map().find_disk(drained_id)->is_flagged());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::unstored_change_test
