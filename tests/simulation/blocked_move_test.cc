// The sources of a move fail while it waits for an unreadable block.

#include "simulation/scripted_extent.h"

namespace evac::simulation {
namespace {

constexpr uint8_t kCorruptValue = 1;
constexpr uint8_t kIntactValue = 2;

class BlockedMoveTest : public ScriptedExtentTest {
 protected:
  static uint8_t get_value(uint32_t index) { return index == 0 ? kCorruptValue : kIntactValue; }

  /// Drains all members, on which block 0 is corrupt until restore_sources.
  Task<Result<void>> create_blocked_move(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(get_value(index))));
    }
    for (const DiskId disk : entry.current) {
      corrupt_pages[disk] = find_pages(disk, kCorruptValue);
      corrupt_blocks(disk, kCorruptValue);
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    co_return {};
  }

  Task<void> restore_sources() {
    for (const DiskId disk : entry.current) {
      get_server(disk).stop_process(StopKind::kill);
      for (const uint64_t index : corrupt_pages[disk]) {
        get_image(disk).pages[index] = make_block(kCorruptValue).slice(0, kPageSize);
      }
      get_slot(disk).faults = {};
      get_server(disk).start_process();
    }
    co_await sleep_for(4 * kStartTime);
  }

  std::map<DiskId, std::set<uint64_t>> corrupt_pages;
};

TEST_F(BlockedMoveTest, ReturningSourcesKeepTheirBlocks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client));
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.fail = true});
    co_await sleep_for(4 * kStartTime);
    for (const DiskId disk : entry.current) EXPECT_TRUE(map.find_disk(disk)->is_lost());
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);

    co_await restore_sources();
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, index)), get_value(index));
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
