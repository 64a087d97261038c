#include "simulation/scripted_extent.h"

namespace evac::simulation {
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

}  // namespace
}  // namespace evac::simulation
