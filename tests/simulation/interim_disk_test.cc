#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::interim_disk_test {
namespace {

class InterimDiskTest : public MapRecoveryTest {
 protected:
  /// Formats half of the disks while the map is lost, rebuilds it, and fills "scans" with 2.
  Task<Result<void>> rebuild_with_interim_disks() {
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
    co_return {};
  }
};

TEST_F(InterimDiskTest, DisksFormattedWithoutAMapTakePartInTheNextRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_with_interim_disks());
    EXPECT_FALSE(load_map().get_cluster()->interim_ids.empty());
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2);
  });
}

/// The parameter is the number of hard disks beside the flash device of each server.
class InterimFlashTest : public MapRecoveryTest, public testing::WithParamInterface<size_t> {
 protected:
  InterimFlashTest()
      : MapRecoveryTest({.server_count = 3,
                         .rack_count = 3,
                         .disks_per_server = GetParam(),
                         .shards_per_server = 2,
                         .disk_model = DiskModel::nearline,
                         .extent_blocks = kExtentBlocks,
                         .write_log = WriteLogOptions{.uses_hard_disks = false},
                         .has_flash = true}) {}

  /// Formats the flash devices while the map is lost, rebuilds it, and fills "scans" with 2.
  Task<Result<void>> rebuild_with_interim_flash() {
    co_await sleep_for(kStartTime);
    stop_running_servers();
    for (DiskSlot& slot : cluster.get_slots()) {
      if (slot.path.ends_with("flash")) cluster.replace_disk(slot);
    }
    replace_map();
    co_await start_servers(list_other_servers({}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}, 1min));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await fill_volume("scans", 2, kExtentCount));
    co_return {};
  }
};

TEST_P(InterimFlashTest, DisksThatAreBoundToItsRingOpenInTheNextRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_with_interim_flash());
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}, 1min));
    co_return co_await expect_value("scans", 2);
  });
}

TEST_P(InterimFlashTest, RebuildGivesUpAnIdThatOnlyFlashDevicesHave) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_with_interim_flash());
    const Uuid interim_id = load_map().get_cluster()->interim_ids.at(0);
    const auto delay_hard_disks = [&](Duration latency) {
      for (DiskSlot& slot : cluster.get_slots()) {
        if (!slot.path.ends_with("flash")) cluster.inject_faults(slot, {.latency = latency});
      }
    };
    stop_running_servers();
    delay_hard_disks(15s);
    replace_map();
    co_await start_servers(list_other_servers({}));
    EXPECT_FALSE(co_await call_controller(ReconcileMapRequest{}, 5s));
    EXPECT_EQ(load_map().get_cluster()->id, interim_id);
    delay_hard_disks(0s);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}, 2min));
    co_return co_await expect_value("scans", 2);
  });
}

INSTANTIATE_TEST_SUITE_P(DiskCounts, InterimFlashTest, testing::Values(1, 2));

TEST_F(InterimDiskTest, RebuildEndsAlthoughTheDisksOfBothIdsOpenSlowly) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_with_interim_disks());
    stop_running_servers();
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, {.latency = 500ms});
    replace_map();
    co_await start_servers(list_other_servers({}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}, 10min));
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, {.latency = 0ms});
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
