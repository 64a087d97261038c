#include "protocol/maintenance_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::maintenance_test {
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

using MaintenanceSpaceTest = ScriptedClusterTest;

/// Each of the six disks has 56 MiB for clients, and about 60 MiB for repairs.
TEST_F(MaintenanceSpaceTest, RefusesOutageIfSubstitutesOfReservedExtentsDoNotFit) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    for (const size_t hazard_count : {0, 1}) {
      EVAC_CO_TRY(co_await controllers.call(
          CreateVolumeRequest{.name = fmt::format("volume-{}", hazard_count),
                              .size_bytes = 54 * kMiB,
                              .creation_id = get_random().draw_uuid(),
                              .is_reserved = true}));
      co_await sleep_for(kStartTime);
      const auto assessment = EVAC_CO_TRY(co_await controllers.call(StartMaintenanceRequest{
          .targets = {{MaintenanceScope::rack, "rack-5"}}, .duration = 1min}));
      EXPECT_EQ(assessment.hazards.size(), hazard_count);
    }
    co_return {};
  });
}

/// rack-0 has three servers, and rack-1 and rack-2 have two each.
class MaintenanceRackTest : public ScriptedClusterTest {
 protected:
  MaintenanceRackTest() : ScriptedClusterTest({.server_count = 7, .rack_count = 3}) {}
};

TEST_F(MaintenanceRackTest, RefusesOutageThatLeavesOneOfThreeRacks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    for (const size_t index : {1, 4}) cluster.get_servers()[index].stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    const auto assessment =
        EVAC_CO_TRY(co_await client.get_controllers().call(StartMaintenanceRequest{
            .targets = {{MaintenanceScope::rack, "rack-2"}}, .duration = 1min}));
    EXPECT_EQ(assessment.hazards,
              std::vector<std::string>{
                  "writes would wait, because they need 2 racks and only rack-0 would remain"});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::maintenance_test
