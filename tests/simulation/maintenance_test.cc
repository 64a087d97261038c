#include "protocol/maintenance_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

/// The parameter is a step of the controllers' wall clocks.
class MaintenanceClockTest : public ScriptedClusterTest,
                             public testing::WithParamInterface<Duration> {};

TEST_P(MaintenanceClockTest, WindowKeepsItsDurationAcrossAClockStepAndNewLeaders) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await client.get_controllers().call(StartMaintenanceRequest{
        .targets = {{MaintenanceScope::rack, "rack-0"}}, .duration = 1min, .is_forced = true}));
    for (Machine& controller : cluster.get_controllers()) controller.shift_wall_clock(GetParam());
    co_await sleep_for(35s);
    for (Machine& controller : cluster.get_controllers()) {
      controller.stop_process(StopKind::kill);
      controller.start_process();
    }
    co_await sleep_for(24s);
    EXPECT_EQ(map.get_maintenance().windows.size(), 1);
    co_await sleep_for(11s);
    EXPECT_EQ(map.get_maintenance().windows.size(), 0);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Steps, MaintenanceClockTest, testing::Values(2h, -720h));

}  // namespace
}  // namespace evac::simulation
