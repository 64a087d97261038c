#include "simulation/scripted_extent.h"

namespace evac::simulation::copy_source_test {
namespace {

class CopySourceTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 2048;

  CopySourceTest() : ScriptedExtentTest({.disk_size = 512 * kMiB, .extent_blocks = kBlockCount}) {}
};

TEST_F(CopySourceTest, RunningCopyTurnsToAnotherPreferredSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kSize = uint64_t{kBlockCount} * kBlockSize;
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kSize)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    const auto poll_copy = [&](DiskId source) {
      return call_replica(
          client, target, Generation::none,
          SynchronizeRequest{.priority = IoPriority::repair, .preferred_source = source});
    };
    // From this source, the copy takes eight polls.
    fabric.limit_bandwidth(get_server(entry.current[1]).get_host(), 8e6);
    auto response = EVAC_CO_TRY(co_await poll_copy(entry.current[1]));
    EXPECT_FALSE(response.is_complete);
    for (int poll_count = 0; poll_count < 3 && !response.is_complete; ++poll_count) {
      response = EVAC_CO_TRY(co_await poll_copy(entry.current[2]));
    }
    EXPECT_TRUE(response.is_complete);
    EXPECT_EQ(response.copied_block_count, kBlockCount);
    co_return {};
  });
}

class HardDiskSourceTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 4096;

  HardDiskSourceTest()
      : ScriptedExtentTest(
            {.disk_size = kGiB, .disk_model = DiskModel::hdd, .extent_blocks = kBlockCount}) {}
};

TEST_F(HardDiskSourceTest, TwoTargetsShareTheReadsOfTheLastUsableCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kSize = uint64_t{kBlockCount} * kBlockSize;
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kSize)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const std::array blocks = {make_block(1), make_block(2), make_block(3)};
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, blocks[index % 3]));
    }
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    while (!map.find_entry(extent)->is_moving()) co_await sleep_for(10ms);
    const TimePoint start_time = get_now();
    while (map.find_entry(extent)->is_moving()) co_await sleep_for(10ms);
    // The source reads the extent once in 1.9 s.
    EXPECT_LT((get_now() - start_time) / 1ms, 3500);
    get_server(entry.current[2]).stop_process(StopKind::kill);
    for (uint64_t index = 0; index < kBlockCount; index += 100) {
      const auto data = EVAC_CO_TRY(co_await volume->read(index * kBlockSize, kBlockSize));
      EXPECT_EQ(std::to_integer<uint64_t>(data[0].get_span().back()), index % 3 + 1);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::copy_source_test
