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

}  // namespace
}  // namespace evac::simulation::interim_disk_test
