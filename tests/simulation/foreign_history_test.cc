// Cases in which a single rule shows that a disk is from another history of the map.

#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::foreign_history_test {
namespace {

using ForeignHistoryTest = MapRecoveryTest;

TEST_F(ForeignHistoryTest, TimelineShowsRollbackThatChangesNoVolume) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(kStartTime);
    const MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_evacuation_paused = true}));
    co_await sleep_for(kStartTime);
    stop_running_servers();
    const Revision lost_revision = database.get_revision();
    replace_map(image);
    while (database.get_revision() <= lost_revision) co_await sleep_for(1s);
    co_await start_servers(list_other_servers({}));
    co_return co_await expect_check("map_recovering");
  });
}

TEST_F(ForeignHistoryTest, DiskFailsIfTheMapHasAnotherVolumeWithItsId) {
  run_operator([&]() -> Task<Result<void>> {
    std::vector<Machine*> second_servers = list_other_servers({});
    second_servers.resize(kReplicaCount);
    for (Machine* server : second_servers) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    const MapDatabase::Image image = database.save_image();
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    stop_running_servers();
    replace_map(image);
    co_await start_servers(second_servers);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, list_other_servers(second_servers)));
    EXPECT_EQ(EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1)).id, id);
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(second_servers)));
    co_await start_servers(second_servers);
    // Their disks receive the record of "scans" when they become its targets.
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, list_members({id, 0})));
    co_await sleep_for(30s);
    const MapState state = load_map();
    for (const Machine* server : second_servers) {
      EXPECT_EQ(state.list_server_disks(server->get_host()).at(0)->presence, DiskPresence::failed);
    }
    co_return co_await expect_value("scans", 1, 1);
  });
}

}  // namespace
}  // namespace evac::simulation::foreign_history_test
