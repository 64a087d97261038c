#include "simulation/scripted_extent.h"

namespace evac::simulation::disk_fail_test {
namespace {

using DiskFailTest = ScriptedExtentTest;

TEST_F(DiskFailTest, GivesUpLastCopiesOnlyIfForced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    co_await sleep_for(4 * kStartTime);
    ChangeDisksRequest request{DiskAction::mark_failed,
                               {entry.current.begin(), entry.current.end()}};
    const auto refusal = co_await client.get_controllers().call(request);
    EXPECT_TRUE(!refusal && refusal.error().message.contains("pass --force"));
    EXPECT_FALSE(map.find_disk(entry.current[0])->is_lost());
    request.is_forced = true;
    EVAC_CO_TRY(co_await client.get_controllers().call(request));
    co_await sleep_for(1s);
    EXPECT_TRUE(map.find_disk(entry.current[0])->is_lost());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::disk_fail_test
