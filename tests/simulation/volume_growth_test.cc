#include "client/volume_handle.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::volume_growth_test {
namespace {

using VolumeGrowthTest = ScriptedGatewaysTest;

TEST_F(VolumeGrowthTest, ReadOfNewRangeWaitsForAControllerThatKnowsIt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto handle = std::dynamic_pointer_cast<VolumeHandle>(co_await connect(client, "", true));
    std::deque<Machine>& controllers = cluster.get_controllers();
    fabric.block_link(MapDatabase::kHost, controllers[0].get_host());
    EVAC_CO_TRY(
        co_await client.get_controllers().call(GrowVolumeRequest{extent.volume, 2 * kExtentSize}));
    co_await sleep_for(kReportLifetime);
    handle->raise_size(client.get_latest_size(extent.volume));

    controllers[1].stop_process(StopKind::kill);
    controllers[2].stop_process(StopKind::kill);
    const auto restart_controller = [&]() -> Task<void> {
      co_await sleep_for(4s);
      controllers[1].start_process();
    };
    TaskScope restart;
    restart.spawn(restart_controller());
    EVAC_CO_TRY(co_await handle->read(kExtentSize, kBlockSize));
    co_return {};
  });
}

TEST_F(VolumeGrowthTest, OpenWithoutControllersHasTheGrownSize) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await (co_await connect(client, "", true))->read(0, kBlockSize));
    EVAC_CO_TRY(
        co_await client.get_controllers().call(GrowVolumeRequest{extent.volume, 2 * kExtentSize}));
    stop_controllers();
    EXPECT_EQ((co_await connect(client, "", true))->get_size(), 2 * kExtentSize);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::volume_growth_test
