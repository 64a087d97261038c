// Connections that must not write, and the commands that promise it.

#include "simulation/scripted_gateways.h"

namespace evac::simulation {
namespace {

using testing::HasSubstr;

using EvictionTest = ScriptedGatewaysTest;

TEST_F(EvictionTest, ConnectionOpenedWithoutControllersUnderAnotherOwnerNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const Connection reader = co_await connect(other, "b", true);
    stop_controllers();
    const Connection outdated = co_await connect(other, "b");
    start_controllers();
    co_await sleep_for(kStartTime);
    co_await owner->close();
    const Connection current = co_await connect(other, "b");
    EVAC_CO_TRY(co_await current->write(kBlockSize, make_block(2)));
    EXPECT_THAT(co_await get_refusal(outdated), HasSubstr("reconnect"));
    co_return co_await current->write(0, make_block(3));
  });
}

TEST_F(EvictionTest, ConnectionOpenedWhileItsHostWasFencedNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    co_await fence_volume(other);
    const Connection early = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await other.get_controllers().call(UnfenceVolumeRequest{extent.volume, "a"}));
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    const Connection late = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await late->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    co_return {};
  });
}

TEST_F(EvictionTest, FenceFailsIfItNamesAnotherOwner) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const FenceVolumeRequest outdated{extent.volume, map.get_revision(), ""};
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const auto response = co_await gateway.get_controllers().call(outdated);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::conflict);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
