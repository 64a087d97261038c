#include <gmock/gmock.h>

#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::map_confirmation_test {
namespace {

/// Nine servers in three racks, with the volume "scans" of one extent.
class MapConfirmationTest : public MapRecoveryTest {
 protected:
  MapConfirmationTest()
      : MapRecoveryTest({.server_count = 9,
                         .rack_count = 3,
                         .maximum_disk_latency = 5ms,
                         .extent_blocks = kExtentBlocks}) {}

  std::string get_rack(const Machine* server) {
    return load_map().list_server_disks(server->get_host()).front()->rack;
  }

  /// Creates the volume, and stops one server of each rack that holds no copy of it.
  Task<Result<std::vector<Machine*>>> stop_one_server_in_each_rack() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::set<std::string> racks;
    std::vector<Machine*> servers;
    for (Machine* server : list_other_servers(list_members({id, 0}))) {
      if (!racks.insert(get_rack(server)).second) continue;
      server->stop_process(StopKind::kill);
      servers.push_back(server);
    }
    co_await sleep_for(kStartTime);
    co_return servers;
  }
};

TEST_F(MapConfirmationTest, RestartedControllersAwaitAndNameThreeServersInSeveralRacks) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> servers = EVAC_CO_TRY(co_await stop_one_server_in_each_rack());
    replace_map(database.save_image());
    EXPECT_FALSE(co_await count_values("scans", 1));
    const ClusterStatus status = EVAC_CO_TRY(co_await call_controller(GetStatusRequest{}));
    const auto check = std::ranges::find(status.checks, "map_unconfirmed", &HealthCheck::code);
    for (const Machine* server : servers) {
      EXPECT_THAT(check != status.checks.end() ? check->message : "",
                  testing::HasSubstr(server->get_host()));
    }
    co_await start_servers({servers[0]});
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapConfirmationTest, RebuiltMapDoesNotAwaitDrainedServersInSeveralRacks) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> servers = EVAC_CO_TRY(co_await stop_one_server_in_each_rack());
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, servers));
    co_await sleep_for(10s);
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapConfirmationTest, RestartedControllersDoNotAwaitOneRack) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1));
    const std::string rack = get_rack(&cluster.get_servers().front());
    for (Machine& server : cluster.get_servers()) {
      if (get_rack(&server) == rack) server.stop_process(StopKind::kill);
    }
    replace_map(database.save_image());
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapConfirmationTest, RollingRestartOfTheControllersAwaitsNoServer) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await stop_one_server_in_each_rack());
    std::vector<Machine*> controllers;
    for (Machine& controller : cluster.get_controllers()) controllers.push_back(&controller);
    // The leader goes first, because its next process takes the office before any other can.
    const std::string leader = load_map().get_leader()->name;
    std::ranges::partition(controllers,
                           [&](Machine* machine) { return machine->get_host() == leader; });
    EXPECT_EQ(controllers.front()->get_host(), leader);
    for (Machine* controller : controllers) {
      controller->stop_process(StopKind::kill);
      controller->start_process();
      co_await sleep_for(kStartTime);
    }
    co_return co_await expect_value("scans", 1, 1);
  });
}

}  // namespace
}  // namespace evac::simulation::map_confirmation_test
