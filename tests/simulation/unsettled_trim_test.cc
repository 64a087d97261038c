// A trim cannot skip the holes of an unsettled volume while a member is silent.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::unsettled_trim_test {
namespace {

class UnsettledTrimTest : public ScriptedGatewaysTest {
 protected:
  static constexpr uint64_t kVolumeSize = 2 * kGiB;

  UnsettledTrimTest()
      : ScriptedGatewaysTest({.server_count = 4, .rack_count = 4, .extent_blocks = 512}) {}
};

TEST_F(UnsettledTrimTest, TrimOfHolesBesideDeadServerDoesNotFillTheIndex) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(gateway, "volume", kVolumeSize)).id, 0};
    co_await sleep_for(kStartTime);
    const Connection former_owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(1)));
    co_await fence_volume(gateway);
    cluster.get_servers()[0].stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);

    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write_zeroes(0, kVolumeSize));
    EXPECT_EQ(co_await read_block(owner), 0);
    co_return {};
  });
}

TEST_F(UnsettledTrimTest, TrimOfHolesReplacesAServerThatOnlyItsGatewayMisses) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(gateway, "volume", kVolumeSize)).id, 0};
    co_await sleep_for(kStartTime);
    const Connection former_owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(1)));
    co_await fence_volume(gateway);
    fabric.block_link("client", cluster.get_servers()[0].get_host());

    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await run_with_timeout(25s, owner->write_zeroes(0, kVolumeSize)));
    EXPECT_EQ(co_await read_block(owner), 0);
    co_return {};
  });
}

TEST_F(UnsettledTrimTest, VolumeThatGrowsBeforeTheFirstWriteIsSettled) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(gateway, "volume", kVolumeSize / 2)).id, 0};
    co_await sleep_for(kStartTime);
    const Connection former_owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(1)));
    co_await fence_volume(gateway);

    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(
        co_await gateway.get_controllers().call(GrowVolumeRequest{extent.volume, kVolumeSize}));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await owner->write(0, make_block(2)));
    co_await sleep_for(30s);
    EXPECT_TRUE(get_record().is_settled());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::unsettled_trim_test
