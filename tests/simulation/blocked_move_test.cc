// The sources of a move fail while it waits for an unreadable block.

#include "simulation/scripted_extent.h"

namespace evac::simulation {
namespace {

constexpr uint8_t kCorruptValue = 1;
constexpr uint8_t kIntactValue = 2;

class BlockedMoveTest : public ScriptedExtentTest {
 protected:
  /// Drains all members, on which the first `corrupt_count` blocks are corrupt.
  Task<Result<void>> create_blocked_move(VolumeClient& client, uint32_t corrupt_count) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      const Buffer block = make_block(index < corrupt_count ? kCorruptValue : kIntactValue);
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, block));
    }
    for (const DiskId disk : entry.current) corrupt_blocks(disk, kCorruptValue);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    co_return {};
  }

  Task<void> fail_sources() {
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.fail = true});
    co_await sleep_for(4 * kStartTime);
  }

  Task<Result<bool>> has_saved_versions(VolumeClient& client, DiskId disk) {
    co_return EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none, GetTableRequest{}))
        .has_saved_versions;
  }
};

TEST_F(BlockedMoveTest, LosesOnlyTheUnreadableBlockWithItsSources) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client, 1));
    co_await fail_sources();
    for (uint32_t index = 1; index < kExtentBlocks; ++index) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, index)), kIntactValue);
    }
    const Result<uint8_t> value = co_await read_value(client);
    EXPECT_TRUE(!value && value.error().code == ErrorCode::corrupt);
    co_return {};
  });
}

TEST_F(BlockedMoveTest, KeepsFailedSourcesIfMostBlocksWereUnreadable) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client, kExtentBlocks - 1));
    co_await fail_sources();
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    co_return {};
  });
}

TEST_F(BlockedMoveTest, TargetThatHasLeftTheWriteSetNoLongerStandsForTheSources) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client, 1));
    const ReplicaSet targets = *map.find_entry(extent)->next;
    const DiskId new_member =
        *std::ranges::find_if_not(targets, [&](DiskId disk) { return entry.has_member(disk); });
    EXPECT_TRUE(EVAC_CO_TRY(co_await has_saved_versions(client, new_member)));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    for (const ReplicaSet& write_set : {entry.current, targets}) {
      EVAC_CO_TRY(co_await commit_entry(map.find_entry(extent)->start_transition(write_set)));
      co_await sleep_for(kStartTime);
      EXPECT_FALSE(EVAC_CO_TRY(co_await has_saved_versions(client, new_member)));
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
