// Moves whose target pauses or fills up, and grace periods whose controllers restart.

#include "simulation/scripted_extent.h"

namespace evac::simulation::interrupted_move_test {
namespace {

class InterruptedMoveTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 256;
  static constexpr uint64_t kVolumeSize = uint64_t{kBlockCount} * kBlockSize;

  InterruptedMoveTest()
      : ScriptedExtentTest(
            {.server_count = 4, .extent_blocks = kBlockCount, .settings = {.grace_period = 60s}}) {}

  static Task<Result<void>> fill_volume(VolumeClient& client, std::string name, uint64_t size_bytes,
                                        uint8_t value) {
    const auto volume = EVAC_CO_TRY(co_await client.open_volume(name));
    for (uint64_t offset = 0; offset < size_bytes; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(value)));
    }
    co_return {};
  }

  Task<Result<void>> create_full_extent(VolumeClient& client) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kVolumeSize)).id, 0};
    entry = *map.find_entry(extent);
    co_return co_await fill_volume(client, "volume", kVolumeSize, 1);
  }
};

TEST_F(InterruptedMoveTest, RecurringPausesOfTheTargetDiscardNoCopiedBlock) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client));
    const DiskId target = find_other_disk();
    // About 16 blocks are copied between two pauses.
    fabric.limit_bandwidth(get_server(target).get_host(), 2e6);
    cluster.inject_faults(get_slot(target), {.hang = Hang{700ms, 7s}});
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    while (map.find_entry(extent)->has_member(entry.current[0])) {
      EVAC_CO_TRY(co_await volume->write(0, make_block(2)));
      co_await sleep_for(200ms);
    }
    get_server(entry.current[1]).stop_process(StopKind::kill);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 2);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kBlockCount - 1)), 1);
    co_return {};
  });
}

TEST_F(InterruptedMoveTest, FullTargetFailsNoOverwrite) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client));
    EVAC_CO_TRY(co_await create_volume(client, "filler", 16 * kVolumeSize));
    EVAC_CO_TRY(co_await open_transition(client));
    const auto filler = EVAC_CO_TRY(co_await client.open_volume("filler"));
    for (uint64_t start = 0; start < 16 * kVolumeSize; start += kVolumeSize) {
      uint64_t offset = 0;
      while (offset < kVolumeSize && co_await filler->write(start + offset, make_block(3))) {
        offset += kBlockSize;
      }
      if (start == 15 * kVolumeSize) EXPECT_LT(offset, kVolumeSize);
    }
    EVAC_CO_TRY(co_await fill_volume(client, "volume", kVolumeSize, 2));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kBlockCount - 1)), 2);
    co_return {};
  });
}

TEST_F(InterruptedMoveTest, GracePeriodOutlastsARestartOfTheControllers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(50s);
    for (Machine& controller : cluster.get_controllers()) {
      controller.stop_process(StopKind::kill);
      controller.start_process();
    }
    co_await sleep_for(8s);
    EXPECT_TRUE(map.find_entry(extent)->has_member(entry.current[0]));
    co_await sleep_for(20s);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    co_return {};
  });
}

class FillingClusterTest : public ScriptedClusterTest {
 protected:
  static constexpr uint64_t kBlockCount = 4096;
  static constexpr size_t kQueueDepth = 32;

  FillingClusterTest()
      : ScriptedClusterTest({.server_count = 4,
                             .rack_count = 4,
                             .disks_per_server = 2,
                             .disk_size = 64 * kMiB,
                             .disk_model = DiskModel::hdd,
                             .extent_blocks = 128}) {
    script_timeout = 10min;
  }
};

TEST_F(FillingClusterTest, NoOverwriteFailsWhileFullMembersAreReplaced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const Buffer data = make_block(1);
    std::vector<uint64_t> saved_blocks;
    TimePoint end_time = TimePoint::max();
    size_t failure_count = 0;
    const auto write_blocks = [&] -> Task<void> {
      while (get_now() < end_time) {
        Random& random = get_random();
        const uint64_t block = saved_blocks.empty() || random.draw_bool(0.6)
                                   ? random.draw_below(kBlockCount)
                                   : saved_blocks[random.draw_below(saved_blocks.size())];
        const bool is_overwrite = std::ranges::count(saved_blocks, block) > 0;
        const bool is_saved = (co_await volume->write(block * kBlockSize, data)).has_value();
        if (is_saved && !is_overwrite) saved_blocks.push_back(block);
        if (!is_saved) end_time = std::min(end_time, get_now() + 10s);
        if (!is_saved && is_overwrite) ++failure_count;
      }
    };
    TaskScope writers;
    for (size_t count = 0; count < kQueueDepth; ++count) writers.spawn(write_blocks());
    while (saved_blocks.size() < 900) co_await sleep_for(100ms);
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
    co_await writers.join();
    EXPECT_EQ(failure_count, 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::interrupted_move_test
