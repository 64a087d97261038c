#include "client/volume_transfer.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::partial_open_test {
namespace {

/// The parameter is the number of members of the first extent that share the gateway's partition.
class PartialOpenTest : public ScriptedGatewaysTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr uint64_t kExtentCount = 12;

  static Task<Result<void>> fill_extents(VolumeClient& client, uint8_t value) {
    const Connection writer = co_await connect(client, "a");
    for (uint64_t index = 0; index < kExtentCount; ++index)
      EVAC_CO_TRY(co_await writer->write(index * kExtentSize, make_block(value)));
    co_await writer->close();
    co_return {};
  }

  void cut_off_host(const std::string& host) {
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link(controller.get_host(), host);
  }
};

TEST_P(PartialOpenTest, GatewayWithoutControllersServesNoRevertedBlock) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kExtentCount * kExtentSize)).id};
    const Uuid base{1, 1};
    EVAC_CO_TRY(co_await fill_extents(client, 1));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateSnapshotRequest{"volume", "first", base}, 1min));
    EVAC_CO_TRY(co_await fill_extents(client, 2));
    co_await sleep_for(kStartTime);
    const std::unique_ptr<Network> network = fabric.create_network("gateway");
    VolumeClient gateway(*network, {.controllers = cluster.get_controller_addresses()});
    EXPECT_EQ(co_await read_block(co_await connect(gateway, "", true)), 2);
    const auto source = EVAC_CO_TRY(co_await client.open_volume("volume/first"));

    cut_off_host("gateway");
    for (size_t index = 0; index < GetParam(); ++index)
      cut_off_host(get_server(map.find_entry(extent)->current[index]).get_host());
    const TransferTarget target =
        EVAC_CO_TRY(co_await begin_transfer(client, get_record(), {.source = base}));
    const Result<void> copy =
        co_await run_with_timeout(1s, copy_changes(client, *source, {}, target, base));
    EXPECT_EQ(copy.has_value(), GetParam() < kMajority);

    const auto opened = co_await gateway.open_volume("volume", {.is_read_only = true});
    if (!opened) {
      EXPECT_THAT(opened.error().message, testing::HasSubstr("partial"));
    } else {
      EXPECT_FALSE(copy);
      EXPECT_EQ(co_await read_block(*opened), 2);
    }
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Partitions, PartialOpenTest, testing::Values(0, 1, 3));

}  // namespace
}  // namespace evac::simulation::partial_open_test
