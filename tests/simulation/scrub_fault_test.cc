// Scrub passes beside unreadable blocks.

#include "simulation/scripted_extent.h"

namespace evac::simulation::scrub_fault_test {
namespace {

constexpr Duration kScrubPeriod = 5s;

class ScrubFaultTest : public ScriptedExtentTest {
 protected:
  ScrubFaultTest()
      : ScriptedExtentTest(
            {.server_count = 3, .rack_count = 3, .settings = {.scrub_period = kScrubPeriod}}) {}

  /// Fills block 0 with 1 and block 1 with 2.
  Task<Result<void>> create_blocks(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    co_return co_await volume->write(kBlockSize, make_block(2));
  }

  /// Returns whether the first disk records a pass within a few scrub periods.
  static Task<Result<bool>> observe_pass(VolumeClient& client) {
    co_await sleep_for(3 * kScrubPeriod);
    const auto before = EVAC_CO_TRY(co_await client.get_controllers().call(ListDisksRequest{}));
    co_await sleep_for(3 * kScrubPeriod);
    const auto after = EVAC_CO_TRY(co_await client.get_controllers().call(ListDisksRequest{}));
    co_return after.disks[0].last_scrub_time != before.disks[0].last_scrub_time;
  }
};

TEST_F(ScrubFaultTest, RepairsOtherBlocksBesideBlockWithoutIntactCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocks(client));
    for (const DiskId disk : entry.current) corrupt_blocks(disk, 1);
    for (const DiskId disk : entry.current) {
      co_await sleep_for(2 * kScrubPeriod);
      corrupt_blocks(disk, 2);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), 2);
    co_return {};
  });
}

TEST_F(ScrubFaultTest, RecordsNoPassWhileAllReadsFail) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocks(client));
    cluster.inject_faults(get_slot(entry.current[0]), {.read_error_rate = 1});
    EXPECT_FALSE(EVAC_CO_TRY(co_await observe_pass(client)));
    cluster.inject_faults(get_slot(entry.current[0]), {.heal = true});
    EXPECT_TRUE(EVAC_CO_TRY(co_await observe_pass(client)));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::scrub_fault_test
