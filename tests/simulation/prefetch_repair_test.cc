#include "protocol/range_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::prefetch_repair_test {
namespace {

class PrefetchRepairTest : public ScriptedExtentTest {
 protected:
  /// The scrubber needs 8 s to reach the last of them.
  static constexpr uint32_t kBlockCount = 1024;

  PrefetchRepairTest()
      : ScriptedExtentTest({.server_count = 3,
                            .rack_count = 3,
                            .disk_size = 128 * kMiB,
                            .disk_model = DiskModel::hdd,
                            .extent_blocks = kBlockCount}) {}
};

TEST_F(PrefetchRepairTest, RepairsCorruptBlockThatOnlyAPrefetchHasRead) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "earlier", kBlockCount * kBlockSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("earlier"));
    const Buffer block = make_block(1);
    EVAC_CO_TRY(co_await run_concurrently(
        kBlockCount, 32, [&](size_t index) { return volume->write(index * kBlockSize, block); }));
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, Generation{5}, 2));
    const DiskId disk = entry.current[0];
    corrupt_blocks(disk, 2);
    EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none,
                                      PrefetchBlocksRequest{.block_count = 1}));
    co_await sleep_for(6s);
    EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(client, disk)).has_content);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::prefetch_repair_test
