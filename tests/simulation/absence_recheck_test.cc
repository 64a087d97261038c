#include "simulation/scripted_cluster.h"

namespace evac::simulation::absence_recheck_test {
namespace {

using AbsenceRecheckTest = ScriptedClusterTest;

TEST_F(AbsenceRecheckTest, ServesDisksAgainThatReadAsZerosWhenTheirServersStarted) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "volume"));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));

    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    std::vector<MemoryDisk> images;
    for (const DiskSlot& slot : cluster.get_slots()) {
      images.push_back(*slot.image);
      slot.image->pages.clear();
    }
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await sleep_for(kStartTime);
    for (size_t index = 0; const DiskSlot& slot : cluster.get_slots()) {
      EXPECT_TRUE(slot.image->pages.empty());
      *slot.image = images[index++];
    }

    co_await sleep_for(kStartTime);
    for (const auto& [id, disk] : map.get_disks()) EXPECT_TRUE(disk.is_online());
    const auto data = EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    EXPECT_EQ(data[0].get_span().back(), std::byte{1});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::absence_recheck_test
