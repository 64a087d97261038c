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

/// The parameter is the number of members of the first extent that share the gateway's partition.
class PartitionedGrowthTest : public ScriptedGatewaysTest,
                              public testing::WithParamInterface<size_t> {
 protected:
  void cut_off_host(const std::string& host) {
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link(controller.get_host(), host);
  }
};

TEST_P(PartitionedGrowthTest, GatewayWithoutControllersReportsNoFormerSize) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const std::unique_ptr<Network> network = fabric.create_network("gateway");
    VolumeClient gateway(*network, {.controllers = cluster.get_controller_addresses()});
    EXPECT_EQ(co_await read_block(co_await connect(gateway, "", true)), 0);
    cut_off_host("gateway");
    for (size_t index = 0; index < GetParam(); ++index)
      cut_off_host(get_server(entry.current[index]).get_host());
    fabric.block_link("gateway", get_server(entry.current[2]).get_host());
    const auto growth = co_await client.get_controllers().call(
        GrowVolumeRequest{extent.volume, 2 * kExtentSize}, 10s);
    EXPECT_EQ(growth.has_value(), GetParam() < kMajority);
    EXPECT_EQ((co_await connect(gateway, "", true))->get_size(), get_record().size_bytes);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Partitions, PartitionedGrowthTest, testing::Values(1, 2));

TEST_F(VolumeGrowthTest, OpenWithoutControllersFailsUntilAnAbandonedGrowthIsWithdrawn) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await (co_await connect(client, "", true))->read(0, kBlockSize));
    VolumeRecord record = get_record();
    record.growth_revision = database.get_revision();
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {encode_record(make_volume_key(record.id), record)}}));
    co_await sleep_for(500ms);
    stop_controllers();
    const auto opened = co_await client.open_volume("volume", {.is_read_only = true});
    EXPECT_THAT(opened ? "" : opened.error().message, testing::HasSubstr("growing"));
    start_controllers();
    co_await sleep_for(30s);
    stop_controllers();
    EXPECT_EQ((co_await connect(client, "", true))->get_size(), kExtentSize);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::volume_growth_test
