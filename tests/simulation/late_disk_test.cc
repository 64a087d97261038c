#include <gmock/gmock.h>

#include "protocol/heartbeat_timing.h"
#include "protocol/trash_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::late_disk_test {
namespace {

/// Disks return after the map has been rebuilt without them.
class LateDiskTest : public MapRecoveryTest {
 protected:
  /// Keeps three servers from joining the cluster.
  void stop_spare_servers() {
    for (size_t index = 3; index < 6; ++index)
      cluster.get_servers()[index].stop_process(StopKind::kill);
  }

  /// Fills "scans" with 1 in a cluster of three disks, replaces two of them, and fills it with 2.
  /// Returns the two replaced servers, and one with a blank disk.
  Task<Result<std::vector<Machine*>>> replace_two_servers() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::vector<Machine*> outdated = list_members({id, 0});
    const std::vector<Machine*> spares = list_other_servers(outdated);
    co_await sleep_for(2s);
    outdated.pop_back();
    for (Machine* server : outdated) server->stop_process(StopKind::kill);
    co_await start_servers({spares[0], spares[1]});
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, outdated));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    outdated.push_back(spares[2]);
    co_return outdated;
  }

  /// Returns the servers of a volume "scans" that the rebuilt map lacks.
  Task<Result<std::vector<Machine*>>> rebuild_without_volume() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::vector<Machine*> members = list_members({id, 0});
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members)));
    co_return members;
  }

  /// Starts a reconciliation, and restarts the controllers once it has committed an entry.
  Task<void> interrupt_completion() {
    const auto reconcile_map = [&]() -> Task<void> {
      std::ignore = co_await call_controller(ReconcileMapRequest{});
    };
    TaskScope reconciliation;
    reconciliation.spawn(reconcile_map());
    while (load_map().get_extent_count() == 0) co_await sleep_for(20us);
    reconciliation.cancel_all();
    replace_map(database.save_image());
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(load_map().get_volumes().empty());
  }
};

TEST_F(LateDiskTest, TwoReplacedServersDoNotSufficeForARebuild) {
  stop_spare_servers();
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> outdated = EVAC_CO_TRY(co_await replace_two_servers());
    stop_running_servers();
    replace_map();
    co_await start_servers(outdated);
    const auto refusal = co_await call_controller(ReconcileMapRequest{});
    EXPECT_THAT(refusal ? "" : refusal.error().message, testing::HasSubstr("waiting for"));
    co_return {};
  });
}

TEST_F(LateDiskTest, LaterWritesStopTheRebuiltMapAndAreTakenIn) {
  stop_spare_servers();
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> outdated = EVAC_CO_TRY(co_await replace_two_servers());
    EVAC_CO_TRY(co_await rebuild_from(outdated));
    co_await start_servers(list_other_servers(outdated));
    EVAC_CO_TRY(co_await expect_check("map_recovering"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 2, 1));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(LateDiskTest, MemberThatCrashesAtACutoverDoesNotConfirmTheFormerEntry) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.grace_period = 1s}));
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(kStartTime);
    const std::vector<Machine*> members = list_members({id, 0});
    members[0]->stop_process(StopKind::kill);
    while (list_members({id, 0}) == members) co_await sleep_for(1ms);
    members[1]->stop_process(StopKind::kill);
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    const std::vector<Machine*> holders = list_members({id, 0});
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(holders)));
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    co_await start_servers(holders);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(LateDiskTest, VolumeOfAnotherIncompleteRebuildSurvivesAPurgeAndIsAdded) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await rebuild_without_volume());
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1));
    EVAC_CO_TRY(co_await rebuild_from(members));
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("probe", 3, 1)).id;
    EVAC_CO_TRY(co_await purge_volume(id));
    co_await start_servers(list_other_servers(members));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    co_return co_await expect_value("reports", 2, 1);
  });
}

TEST_F(LateDiskTest, RepeatedCompletionAddsTheVolumeOfAnInterruptedOne) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await rebuild_without_volume());
    co_await start_servers(members);
    co_await interrupt_completion();
    EVAC_CO_TRY(co_await expect_check("map_incomplete"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(LateDiskTest, ControllersSurviveTheLossOfAnExtentWithoutVolume) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await rebuild_without_volume());
    co_await start_servers(members);
    co_await interrupt_completion();
    stop_members({VolumeId{1}, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    co_return co_await expect_check("map_incomplete");
  });
}

TEST_F(LateDiskTest, DiskThatTheRebuildMissedIsRemovableOnlyOnceFailed) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await rebuild_without_volume());
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, members));
    const Result<void> removal = co_await change_disks(DiskAction::remove, members);
    EXPECT_THAT(removal ? "" : removal.error().message, testing::HasSubstr("only copies"));
    const auto listing = EVAC_CO_TRY(co_await call_controller(ListDisksRequest{}));
    for (const DiskSummary& disk : listing.disks) {
      EXPECT_EQ(disk.record.is_unreconciled, disk.record.is_flagged());
      EXPECT_FALSE(disk.record.is_drain_recorded);
    }
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    co_return co_await change_disks(DiskAction::remove, members);
  });
}

TEST_F(LateDiskTest, OneReturningHolderConfirmsAnExtentWhileTwoServersAreAbsent) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> members = EVAC_CO_TRY(co_await rebuild_without_volume());
    co_await start_servers({members[0]});
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_TRUE(report.incomplete_volumes.empty());
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, {members[1], members[2]}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(LateDiskTest, PurgedVolumeStaysPurgedAfterALaterPurgeWithTheSameKey) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    list_members({id, 0})[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await purge_volume(id));
    EVAC_CO_TRY(co_await commit_change(encode_record(kVolumeCounterKey, VolumeId{256})));
    const VolumeId later_id = EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1)).id;
    EXPECT_EQ(make_purge_key(later_id), make_purge_key(id));
    EVAC_CO_TRY(co_await purge_volume(later_id));
    const auto report = EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_EQ(report.volume_count, 0U);
    co_return co_await wait_until_healthy();
  });
}

TEST_F(LateDiskTest, VolumeWhosePurgeIsAmbiguousStaysInTheTrash) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    const std::vector<Machine*> members = list_members({id, 0});
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await purge_volume(id));
    EVAC_CO_TRY(co_await commit_change(encode_record(kVolumeCounterKey, VolumeId{256})));
    const VolumeId later_id = EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1)).id;
    EVAC_CO_TRY(co_await purge_volume(later_id));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({members[1], members[2]})));
    const VolumeRecord volume = load_map().get_volumes().at(id);
    EXPECT_EQ(volume.state, VolumeState::trashed);
    EXPECT_GT(volume.trash_time_left, std::chrono::years(99));
    co_return {};
  });
}

/// All three disks of a volume are replaced, and miss its overwrite and its purge.
class OutdatedHolderTest : public MapRecoveryTest {
 protected:
  Task<Result<void>> purge_after_replacements() {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    holders_ = list_members({volume_id_, 0});
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.grace_period = 1s}));
    for (Machine* server : holders_) {
      server->stop_process(StopKind::kill);
      co_await sleep_for(2 * kStartTime);
    }
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await purge_volume(volume_id_));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  VolumeId volume_id_ = VolumeId::none;
  std::vector<Machine*> holders_;
};

TEST_F(OutdatedHolderTest, PurgedVolumeIsNotServedFromThreeOutdatedCopies) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await purge_after_replacements());
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_EQ(load_map().get_volumes().at(volume_id_).state, VolumeState::trashed);
    EVAC_CO_TRY(co_await call_controller(PurgeVolumeRequest{volume_id_}));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(OutdatedHolderTest, CopiesOnRemovedDisksDoNotOverruleAPurge) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await purge_after_replacements());
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, holders_));
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, holders_));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_TRUE(load_map().get_volumes().empty());
    co_return {};
  });
}

TEST_F(LateDiskTest, CompletionDoesNotReviveAVolumeThatIsPurgedMeanwhile) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2));
    const std::vector<Machine*> members = list_members({id, 0});
    EVAC_CO_TRY(co_await rebuild_from(members));
    const std::vector<Machine*> others = list_other_servers(members);
    co_await start_servers(others);
    // The paused server delays its inventory, and the others answer before the purge.
    const auto purge_during_collection = [&]() -> Task<void> {
      co_await sleep_for(4 * kHeartbeatInterval);
      others[0]->pause_process();
      co_await sleep_for(2 * kHeartbeatInterval);
      const auto purge = co_await purge_volume(id);
      EXPECT_TRUE(purge);
      others[0]->resume_process();
    };
    TaskScope tasks;
    tasks.spawn(purge_during_collection());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_TRUE(tasks.is_empty());
    EXPECT_EQ(load_map().find_volume(id), nullptr);
    co_return co_await expect_value("reports", 2);
  });
}

TEST_F(LateDiskTest, FenceAndRestoreThatOnlyAbsentDisksRecordAreTakenIn) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await call_controller(DeleteVolumeRequest{.volume = id, .is_forced = true}));
    co_await sleep_for(2s);
    const std::vector<Machine*> members = list_members({id, 0});
    members[0]->stop_process(StopKind::kill);
    VolumeRecord expected = *load_map().find_volume(id);
    expected.state = VolumeState::ready;
    expected.fences.owners = {"other-host"};
    expected.fences.removal_revision = database.get_revision();
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), expected)));
    const std::vector<Machine*> absent = {members[1], members[2]};
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await expect_check("map_unknown_extents"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().find_volume(id)->fences.owners, expected.fences.owners);
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(LateDiskTest, RemovedDiskWithoutRecordsTakesNoPartInARebuild) {
  database.set_entry_format(1);
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const VolumeId purged_id = EVAC_CO_TRY(co_await create_filled_volume("temporary", 2)).id;
    const std::vector<Machine*> retired = {list_members({id, 0})[0]};
    retired[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await erase_disk_records(*retired[0]));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, retired));
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, retired));
    EVAC_CO_TRY(co_await purge_volume(purged_id));
    database.set_entry_format(kMapFormatVersion);
    co_await sleep_for(kStartTime);
    replace_map();
    co_await start_servers(retired);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().get_volumes().size(), 1U);
    co_return co_await expect_value("scans", 1, 1);
  });
}

class UnevenServerTest : public MapRecoveryTest {
 protected:
  UnevenServerTest() : MapRecoveryTest({.disks_per_server = 2, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(UnevenServerTest, RebuildProceedsWithoutTwoServersThatHoldHalfOfTheDisks) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> absent = {&cluster.get_servers().front(),
                                          &cluster.get_servers().back()};
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, list_other_servers(absent)));
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, list_other_servers(absent)));
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(2s);
    stop_running_servers();
    const MapState state = load_map();
    for (DiskSlot& slot : cluster.get_slots()) {
      const std::string& host = cluster.get_servers()[slot.server_index].get_host();
      const DiskRecord& disk = *state.list_server_disks(host).back();
      if (disk.is_lost() && disk.path == slot.path) cluster.replace_disk(slot);
    }
    replace_map();
    co_await start_servers(list_other_servers(absent));
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(report.offline_disk_count, 4U);
    EXPECT_TRUE(report.incomplete_volumes.empty());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::late_disk_test
