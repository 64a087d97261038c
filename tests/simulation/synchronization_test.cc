// Directed tests of synchronization after rollbacks and with unreadable blocks.

#include "simulation/scripted_extent.h"

namespace evac::simulation::synchronization_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kSavedValue = 1;
constexpr uint8_t kUnsavedValue = 2;
constexpr uint8_t kOtherValue = 4;
constexpr Duration kLongOutage = 30s;

class SynchronizationTest : public ScriptedExtentTest {
 protected:
  /// Stores kSavedValue on all three replicas.
  Task<Result<void>> create_saved_block(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    co_return co_await write_replicas(client, entry.current, kWriter, kSavedValue);
  }

  /// Writes kSavedValue to block 0 and kOtherValue to block 1. Block 0 then becomes unreadable on
  /// `entry.current[0]`.
  Task<Result<void>> create_unreadable_block(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kSavedValue)));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(kOtherValue)));
    get_image(entry.current[0]).unreadable_pages = find_pages(entry.current[0], kSavedValue);
    co_return {};
  }

  /// Drains `entry.current[0]` while it has the only copy of an unreadable block.
  Task<Result<void>> drain_unreadable_survivor(VolumeClient& client, Duration grace_period) {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.grace_period = grace_period}));
    EVAC_CO_TRY(co_await create_unreadable_block(client));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    EVAC_CO_TRY(
        co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    co_return {};
  }

  /// Gives up the unreadable blocks of `disk` whenever they delay its drain.
  Task<void> accept_loss_until_replaced(VolumeClient& client, DiskId disk) {
    for (; map.find_entry(extent)->has_member(disk); co_await sleep_for(1s)) {
      std::ignore = co_await call_replica(client, disk, Generation::none, AcceptBlockLossRequest{});
    }
  }

  /// Ends the read errors of `entry.current[0]`, and expects block 0 to survive its drain.
  Task<Result<void>> expect_recovery(VolumeClient& client) {
    get_image(entry.current[0]).unreadable_pages.clear();
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  }
};

TEST_F(SynchronizationTest, ServesSavedWriteAfterRollbackOnceOfflineMemberIsFailed) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    const MemoryDisk old_image = get_image(entry.current[0]);
    for (const DiskId disk : entry.current) {
      EVAC_CO_TRY(co_await write_block(client, disk, kWriter, 3, 2));
    }
    get_server(entry.current[1]).stop_process(StopKind::power_loss);
    co_await restart_server(client, entry.current[0], old_image);
    const TimePoint deadline = get_now() + kStartTime;
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {entry.current[1]}}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 3);
    EXPECT_LT(get_now(), deadline);
    co_return {};
  });
}

TEST_F(SynchronizationTest, RestoresThirdCopyOnRolledBackTargetOfOpenTransition) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    const MemoryDisk old_image = get_image(target);
    for (const DiskId disk : {entry.current[1], entry.current[2], target}) {
      EVAC_CO_TRY(co_await write_block(client, disk, kWriter, kSavedValue));
    }
    co_await restart_server(client, target, old_image);
    EXPECT_TRUE(map.find_entry(extent)->is_moving());
    EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(client, target)).block.version.minor, 1);
    co_return {};
  });
}

TEST_F(SynchronizationTest, ServesSavedWriteAfterRestartBesideCorruptUnsavedOne) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    EVAC_CO_TRY(co_await write_block(client, entry.current[0], kWriter, kUnsavedValue, 2));
    corrupt_blocks(entry.current[0], kUnsavedValue);
    co_await restart_server(client, entry.current[2]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, RepairsSavedWriteBesideFailedDiskAndCorruptUnsavedOne) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    EVAC_CO_TRY(co_await write_block(client, entry.current[0], kWriter, kUnsavedValue, 2));
    corrupt_blocks(entry.current[0], kUnsavedValue);
    cluster.inject_faults(get_slot(entry.current[2]), {.fail = true});
    co_await wait_until_replaced(entry.current[2]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, RepairsOtherBlocksFromSoleSurvivorWithCorruptBlock) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(3)));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(4)));
    corrupt_blocks(entry.current[0], 3);
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), 4);
    const Result<uint8_t> value = co_await read_value(client, 0);
    EXPECT_TRUE(!value && value.error().code == ErrorCode::corrupt);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsSoleSurvivorWhileAllItsReadsFail) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    const DiskId survivor = entry.current[0];
    cluster.inject_faults(get_slot(survivor), {.read_error_rate = 1});
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    co_await sleep_for(30s);
    cluster.inject_faults(get_slot(survivor), {.heal = true});
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsDrainingMembersWhileAllTheirReadsFail) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    for (const DiskId disk : entry.current) {
      cluster.inject_faults(get_slot(disk), {.read_error_rate = 1});
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(30s);
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.heal = true});
    for (const DiskId disk : entry.current) co_await wait_until_replaced(disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsUnreadableLastCopyBeyondGracePeriod) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_unreadable_survivor(client, 1s));
    co_await sleep_for(90s);
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, KeepsLastCopyBeyondGracePeriodWhileAllReadsOfItsDiskFail) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    for (const DiskId disk : entry.current) {
      cluster.inject_faults(get_slot(disk),
                            {.fail = disk != entry.current[0], .read_error_rate = 1});
    }
    co_await sleep_for(90s);
    cluster.inject_faults(get_slot(entry.current[0]), {.heal = true});
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, ServesOtherBlocksAcrossRestartsBesideUnreadableLastCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_unreadable_survivor(client, 1s));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    co_await sleep_for(kStartTime);
    for (const DiskId disk : map.find_entry(extent)->get_members()) {
      co_await restart_server(client, disk);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, DrainsUnreadableLastCopyOnceItsLossIsAccepted) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_unreadable_survivor(client, 1s));
    co_await accept_loss_until_replaced(client, entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    const Result<uint8_t> value = co_await read_value(client);
    EXPECT_TRUE(!value && value.error().code == ErrorCode::corrupt);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsUnreadableLastCopyWhenPeersFailDuringItsDrain) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_unreadable_block(client));
    EVAC_CO_TRY(co_await open_transition(client));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = false}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(2 * kBlockSize, make_block(kOtherValue)));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    co_await sleep_for(30s);
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, EndsDrainWithinGracePeriodOnceUnreadableLastCopyIsOverwritten) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_unreadable_survivor(client, 1h));
    co_await sleep_for(20s);
    EXPECT_TRUE(map.find_entry(extent)->has_member(entry.current[0]));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kOtherValue)));
    co_await sleep_for(10s);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kOtherValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsUnreadableLastCopyWhileItsServerIsOffline) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_unreadable_survivor(client, 1s));
    co_await sleep_for(20s);
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(70s);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    get_server(entry.current[0]).start_process();
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, DrainsTwoUnreadableLastCopiesOnceTheirLossIsAccepted) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.grace_period = 1s}));
    EVAC_CO_TRY(co_await create_unreadable_block(client));
    get_image(entry.current[1]).unreadable_pages = find_pages(entry.current[1], kSavedValue);
    corrupt_blocks(entry.current[2], kSavedValue);
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {disk}}));
    }
    TaskScope acceptances;
    acceptances.spawn(accept_loss_until_replaced(client, entry.current[0]));
    acceptances.spawn(accept_loss_until_replaced(client, entry.current[1]));
    co_await acceptances.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), kOtherValue);
    co_return {};
  });
}

TEST_F(SynchronizationTest, RepairsUnreadableBlockOfMemberOutsideWriteSet) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_unreadable_block(client));
    EVAC_CO_TRY(co_await open_transition(client));
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).has_content);
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).has_content);
    co_return {};
  });
}

TEST_F(SynchronizationTest, KeepsOfflineMemberWhileAllOfWriteSetAreCorrupt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    EVAC_CO_TRY(co_await write_block(client, target, kWriter, kSavedValue));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    for (const DiskId disk : *map.find_entry(extent)->next) corrupt_blocks(disk, kSavedValue);
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, target)).has_content);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = false}));
    co_await sleep_for(kLongOutage);
    get_server(entry.current[0]).start_process();
    co_return co_await expect_recovery(client);
  });
}

TEST_F(SynchronizationTest, WaitsForOfflineMemberWithLastIntactCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    const DiskId intact = entry.current[2];
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      corrupt_blocks(disk, kSavedValue);
    }
    get_server(intact).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    co_await sleep_for(kLongOutage);
    EXPECT_TRUE(map.find_entry(extent)->is_moving());
    get_server(intact).start_process();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::synchronization_test
