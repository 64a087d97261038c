// A cutover frees a copy only after its replacement has been read from the disk.

#include "simulation/scripted_extent.h"

namespace evac::simulation::read_back_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kValue = 1;

using ReadBackTest = ScriptedExtentTest;

TEST_F(ReadBackTest, ReplacesDamagedMirroredWriteBeforeCutover) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await open_transition(client));
    const ExtentEntry moving = *map.find_entry(extent);
    for (const DiskId disk : moving.get_members()) {
      EVAC_CO_TRY(co_await write_block(client, disk, kWriter, kValue));
    }
    for (const DiskId disk : *moving.next) corrupt_blocks(disk, kValue);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = false}));
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  });
}

TEST_F(ReadBackTest, KeepsDrainingMembersWhileAllTargetsCorruptWrites) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kValue)));
    const auto inject_target_faults = [&](const FaultInjection& faults) {
      for (const auto& [disk, record] : map.get_disks()) {
        if (!entry.has_member(disk)) cluster.inject_faults(get_slot(disk), faults);
      }
    };
    inject_target_faults({.corruption_rate = 1});
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    // One injected corruption in 17 hits the padding of a slot header, and leaves the copy intact.
    const auto has_intact_copy = [&](DiskId disk) {
      const std::set<uint64_t> pages = find_pages(disk, kValue);
      return std::ranges::any_of(pages, [&](uint64_t first) {
        constexpr ptrdiff_t kPageCount = kBlockSize / kPageSize;
        return std::distance(pages.find(first), pages.lower_bound(first + kPageCount)) ==
               kPageCount;
      });
    };
    ReplicaSet members = entry.current;
    for (const TimePoint end_time = get_now() + 20s; get_now() < end_time;) {
      co_await sleep_for(1ms);
      const ReplicaSet current = map.find_entry(extent)->current;
      if (std::exchange(members, current) == current) continue;
      EXPECT_TRUE(std::ranges::all_of(members, has_intact_copy));
    }
    inject_target_faults({.heal = true});
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  });
}

class CancelledMoveTest : public ScriptedExtentTest {
 protected:
  /// Returns the target of an open drain. It has the only intact copy of block 0, and no table
  /// shows the damage of the others.
  Task<Result<DiskId>> create_last_copy(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    for (const DiskId disk : map.find_entry(extent)->get_members()) {
      EVAC_CO_TRY(co_await write_block(client, disk, kWriter, kValue));
    }
    for (const DiskId disk : entry.current) corrupt_blocks(disk, kValue);
    co_return target;
  }

  Task<Result<EmptyResponse>> cancel_drain(VolumeClient& client) {
    co_return co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::undrain, {entry.current[0]}});
  }

  Task<Result<void>> expect_intact_members(VolumeClient& client) {
    while (map.find_entry(extent)->is_moving()) co_await sleep_for(100ms);
    const ReplicaSet members = map.find_entry(extent)->current;
    for (const DiskId disk : members) {
      EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(client, disk)).has_content);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  }
};

TEST_F(CancelledMoveTest, RestoresDamagedMembersBeforeItFreesTheTarget) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_last_copy(client));
    EVAC_CO_TRY(co_await cancel_drain(client));
    co_return co_await expect_intact_members(client);
  });
}

TEST_F(CancelledMoveTest, WaitsForOfflineTargetThatHasTheLastCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskId target = EVAC_CO_TRY(co_await create_last_copy(client));
    get_server(target).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await cancel_drain(client));
    co_await sleep_for(2 * kStartTime);
    EXPECT_TRUE(map.find_entry(extent)->has_member(target));
    get_server(target).start_process();
    co_return co_await expect_intact_members(client);
  });
}

TEST_F(CancelledMoveTest, FailedTargetRestoresTheLastCopyWhenItReturns) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskId target = EVAC_CO_TRY(co_await create_last_copy(client));
    cluster.inject_faults(get_slot(target), {.fail = true});
    EVAC_CO_TRY(co_await cancel_drain(client));
    co_await wait_until_replaced(target);
    get_slot(target).faults = {};
    co_await restart_server(client, target);
    co_return co_await expect_intact_members(client);
  });
}

}  // namespace
}  // namespace evac::simulation::read_back_test
