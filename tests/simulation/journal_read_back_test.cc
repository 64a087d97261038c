// A cutover must free a copy only after the journal records of its replacement have been read.

#include "simulation/scripted_extent.h"
#include "support/journal_damage.h"

namespace evac::simulation::journal_read_back_test {
namespace {

using JournalReadBackTest = ScriptedExtentTest;

TEST_F(JournalReadBackTest, KeepsDrainingMembersWhileAllTargetsLoseTheirJournalWrites) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, Generation{5}, 1));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    for (const TimePoint end_time = get_now() + kStartTime; get_now() < end_time;) {
      co_await sleep_for(50us);
      for (const auto& [disk, record] : map.get_disks()) {
        if (!entry.has_member(disk)) erase_journal(get_image(disk));
      }
    }
    co_return {};
  });
  EXPECT_EQ(map.find_entry(extent)->current, entry.current);
}

}  // namespace
}  // namespace evac::simulation::journal_read_back_test
