#include "simulation/scripted_cluster.h"

namespace evac::simulation::dual_port_test {
namespace {

/// Each server has one blank drive at two paths, and opens them with its own random latencies.
class DualPortTest : public ScriptedClusterTest {
 protected:
  DualPortTest()
      : ScriptedClusterTest({.server_count = 40,
                             .disks_per_server = 2,
                             .shards_per_server = 2,
                             .maximum_disk_latency = 5ms,
                             .encrypts_disks = true}) {}
};

TEST_F(DualPortTest, FormatsADriveWithTwoPathsOnce) {
  std::deque<DiskSlot>& slots = cluster.get_slots();
  for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
  for (size_t index = 0; index < slots.size(); index += 2) {
    slots[index + 1].image = slots[index].image;
    slots[index].is_missing = slots[index + 1].is_missing = false;
    cluster.inject_faults(slots[index], {.latency = static_cast<int>(index) * 500us});
  }
  for (Machine& server : cluster.get_servers()) server.start_process();
  run_client([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    for (Machine& server : cluster.get_servers()) {
      server.stop_process(StopKind::kill);
      server.start_process();
    }
    co_await sleep_for(2 * kStartTime);
    for (const Machine& server : cluster.get_servers()) {
      const auto disks = map.list_server_disks(server.get_host());
      EXPECT_EQ(disks.size(), 1) << server.get_host();
      EXPECT_TRUE(std::ranges::all_of(disks, &DiskRecord::is_online)) << server.get_host();
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::dual_port_test
