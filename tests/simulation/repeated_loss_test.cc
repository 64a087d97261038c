#include "protocol/loss_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::repeated_loss_test {
namespace {

class RepeatedLossTest : public MapRecoveryTest {
 protected:
  RepeatedLossTest() : MapRecoveryTest({.server_count = 12, .extent_blocks = kExtentBlocks}) {}

  Task<Result<EmptyResponse>> destroy_and_accept_extent(ExtentId extent) {
    const std::vector<Machine*> members = stop_members(extent);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    co_return co_await call_controller(AcceptLossRequest{extent.volume, {extent.index}});
  }
};

TEST_F(RepeatedLossTest, AcceptanceDoesNotWaitForTheOfflineMembersOfAnEarlierLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1)).id;
    EVAC_CO_TRY(co_await destroy_and_accept_extent({id, 0}));
    stop_members({id, 0});
    ExtentId extent{id, 1};
    while (!std::ranges::all_of(list_members(extent), &Machine::is_running)) ++extent.index;
    EVAC_CO_TRY(co_await destroy_and_accept_extent(extent));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::repeated_loss_test
