// Zeroing stores no version for a hole, so nothing older may fill that hole afterwards.

#include "protocol/loss_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::skipped_hole_test {
namespace {

using SkippedHoleTest = ScriptedGatewaysTest;

TEST_F(SkippedHoleTest, PartialWriteAfterAnAcceptedLossKeepsAcknowledgedZeros) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(kBlockSize - 1, make_block(7).slice(0, 1)));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    ControllerClient& controllers = gateway.get_controllers();
    EVAC_CO_TRY(
        co_await controllers.call(ChangeDisksRequest{DiskAction::mark_failed,
                                                     {entry.current.begin(), entry.current.end()},
                                                     /*is_forced=*/true}));
    EVAC_CO_TRY(co_await controllers.call(AcceptLossRequest{extent.volume, {0}}));
    EVAC_CO_TRY(co_await owner->write_zeroes(0, kBlockSize));
    EVAC_CO_TRY(co_await owner->write(0, make_block(9).slice(0, 1)));
    EXPECT_EQ(co_await read_block(owner), 0);
    co_return {};
  });
}

/// The first member misses a write, whose three disks then fail.
TEST_F(SkippedHoleTest, SurvivorOfAnAcceptedLossDoesNotUndoAcknowledgedZeros) {
  script_timeout = 5min;
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(7)));
    Machine& survivor = get_server(entry.current[0]);
    survivor.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(8)));
    const ReplicaSet write_set = map.find_entry(extent)->get_write_set();
    for (const DiskId disk : write_set) cluster.inject_faults(get_slot(disk), {.fail = true});
    co_await sleep_for(kStartTime);
    ControllerClient& controllers = gateway.get_controllers();
    const AcceptLossRequest request{extent.volume, {0}};
    EXPECT_FALSE(co_await controllers.call(request));

    survivor.start_process();
    co_await sleep_for(kStartTime);
    survivor.stop_process(StopKind::power_loss);
    EVAC_CO_TRY(co_await controllers.call(request));
    co_await sleep_for(4 * kStartTime);
    TaskScope tasks;
    Result<void> zeroed;
    const auto zero_block = [&]() -> Task<void> {
      zeroed = co_await owner->write_zeroes(0, kBlockSize);
    };
    tasks.spawn(zero_block());
    co_await sleep_for(kStartTime);
    survivor.start_process();
    co_await tasks.join();
    EVAC_CO_TRY(zeroed);
    for (int round = 0; round < 20; ++round, co_await sleep_for(1s)) {
      EXPECT_FALSE(EVAC_CO_TRY(co_await read_value(gateway)));
    }
    EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0])).block.data.empty());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::skipped_hole_test
