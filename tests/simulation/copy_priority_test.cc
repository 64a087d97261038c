// Directed tests of the order of throttled and unthrottled copies.

#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

class CopyPriorityTest : public ScriptedClusterTest {
 protected:
  static constexpr uint64_t kVolumeSize = 128 * kMiB;

  /// The moves of all extents of one disk run at once, and wait for the throttle on their targets.
  CopyPriorityTest()
      : ScriptedClusterTest(
            {.disk_size = 256 * kMiB, .disk_model = DiskModel::hdd, .extent_blocks = 16}) {}

  static Task<void> read_repeatedly(std::shared_ptr<Volume> volume) {
    while (true) {
      EXPECT_TRUE(co_await volume->read(0, kBlockSize));
      co_await sleep_for(10ms);
    }
  }

  /// Returns the number of extents with a copy on both disks.
  size_t count_shared_extents(DiskId first, DiskId second) const {
    return std::ranges::count_if(map.get_disk_extents(first), [&](ExtentId extent) {
      const ReplicaSet& current = map.find_entry(extent)->current;
      return contains_disk(current, first) && contains_disk(current, second);
    });
  }
};

TEST_F(CopyPriorityTest, RunningMoveOvertakesThrottledOnesWhenItsExtentBecomesExposed) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await create_volume(client, "volume", kVolumeSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kVolumeSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    // Under client load, this ratio starts the drain at the minimum rate, which takes 4 s.
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.latency_ratio = 1.01}));
    TaskScope load;
    load.spawn(read_repeatedly(volume));
    co_await sleep_for(kStartTime);

    const DiskId first = map.get_disks().begin()->first;
    const DiskId second = std::next(map.get_disks().begin())->first;
    EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {first}}));
    co_await sleep_for(300ms);
    EXPECT_GE(count_shared_extents(first, second), 10);

    EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {second}}));
    co_await sleep_for(1s);
    EXPECT_EQ(count_shared_extents(first, second), 0);
    EXPECT_GE(map.get_disk_extents(first).size(), 20);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
