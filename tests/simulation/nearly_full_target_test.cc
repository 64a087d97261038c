// A drain whose only target has room for the data, but not for the overwrites in progress.

#include "simulation/scripted_cluster.h"

namespace evac::simulation::nearly_full_target_test {
namespace {

class NearlyFullTargetTest : public ScriptedClusterTest {
 protected:
  static constexpr uint64_t kBlockCount = 72;

  NearlyFullTargetTest()
      : ScriptedClusterTest({.server_count = 3,
                             .disks_per_server = 2,
                             .disk_size = 8 * kMiB,
                             .disk_model = DiskModel::hdd,
                             .maximum_disk_latency = 10ms,
                             .extent_blocks = kExtentBlocks,
                             .write_log = WriteLogOptions{.ring_slot_divisor = 4}}) {}

  static Task<void> overwrite_ranges(Volume& volume) {
    while (true) {
      const uint64_t first_block = get_random().draw_below(kBlockCount - 12);
      const uint64_t size = (1 + get_random().draw_below(12)) * kBlockSize;
      const Buffer data = Buffer::copy_from(std::vector(size, std::byte{2}));
      std::ignore = co_await volume.write(first_block * kBlockSize, data);
    }
  }
};

TEST_F(NearlyFullTargetTest, NoExtentReturnsToTheDrainingDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kSize = kBlockCount * kBlockSize;
    EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateVolumeRequest{.name = "volume", .size_bytes = kSize, .is_shared = true}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, Buffer::copy_from(std::vector(kSize, std::byte{1}))));
    const DiskId disk = map.get_disks().begin()->first;
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {disk}}));
    while (!map.get_disk_extents(disk).empty()) co_await sleep_for(100ms);
    TaskScope writers;
    for (int count = 0; count < 24; ++count) writers.spawn(overwrite_ranges(*volume));
    bool has_returned = false;
    for (const TimePoint end_time = get_now() + 20s; !has_returned && get_now() < end_time;) {
      co_await sleep_for(100ms);
      has_returned = !map.get_disk_extents(disk).empty();
    }
    EXPECT_FALSE(has_returned);
    writers.cancel_all();
    while (!map.get_disk_extents(disk).empty()) co_await sleep_for(100ms);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::nearly_full_target_test
