#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::interim_disk_test {
namespace {

using InterimDiskTest = MapRecoveryTest;

TEST_F(InterimDiskTest, DisksFormattedWithoutAMapTakePartInTheNextRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("first", 1, 1)).id;
    const std::vector<Machine*> new_servers = list_other_servers(list_members({id, 0}));
    co_await sleep_for(2s);
    for (Machine* server : new_servers) server->stop_process(StopKind::kill);
    for (DiskSlot& slot : cluster.get_slots()) {
      if (std::ranges::count(new_servers, &cluster.get_servers()[slot.server_index]) > 0) {
        cluster.replace_disk(slot);
      }
    }
    replace_map();
    co_await start_servers(new_servers);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await create_filled_volume("scans", 2));
    co_await sleep_for(2s);

    EXPECT_FALSE(load_map().get_cluster()->interim_ids.empty());
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2);
  });
}

class BlankMajorityTest : public MapRecoveryTest {
 protected:
  BlankMajorityTest() : MapRecoveryTest({.server_count = 7, .extent_blocks = kExtentBlocks}) {}

  /// Loses the map, and starts four blank disks. Returns the stopped servers of "scans".
  Task<Result<std::vector<Machine*>>> start_blank_servers() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::vector<Machine*> members = list_members({id, 0});
    co_await sleep_for(2s);
    stop_running_servers();
    for (DiskSlot& slot : cluster.get_slots()) {
      if (std::ranges::count(members, &cluster.get_servers()[slot.server_index]) == 0) {
        cluster.replace_disk(slot);
      }
    }
    replace_map();
    co_await start_servers(list_other_servers(members));
    co_return members;
  }
};

TEST_F(BlankMajorityTest, BlankDisksDoNotOutvoteThoseWithData) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await start_blank_servers());
    co_await start_servers({members[0]});
    EVAC_CO_TRY(co_await expect_check("map_lost"));
    EXPECT_FALSE(co_await create_filled_volume("scans", 2, 1));
    EXPECT_FALSE(co_await call_controller(ReconcileMapRequest{true}));
    co_await start_servers({members[1], members[2]});
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(BlankMajorityTest, NewClusterServesOnceTheUsedDiskHasLeft) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await start_blank_servers());
    co_await start_servers({members[0]});
    EXPECT_FALSE(co_await call_controller(ReconcileMapRequest{}));
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::interim_disk_test
