#include <gmock/gmock.h>

#include "map/ownership.h"
#include "protocol/loss_messages.h"
#include "protocol/ownership_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::rollback_test {
namespace {

class RollbackTest : public MapRecoveryTest {
 protected:
  /// Returns an image of the present map, in which `change` has been applied to the volume.
  MapDatabase::Image make_image(VolumeId id, const std::function<void(VolumeRecord&)>& change) {
    VolumeRecord volume = *load_map().find_volume(id);
    change(volume);
    MapDatabase::Image image = database.save_image();
    image.values.at(make_volume_key(id)).value = *encode_record("", volume).value;
    return image;
  }

  /// Gives the running disks a later position than `image`, restores it, and starts only `server`.
  Task<Result<void>> roll_back(MapDatabase::Image image, Machine& server) {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    co_await sleep_for(2s);
    stop_running_servers();
    replace_map(std::move(image));
    co_await sleep_for(1min);
    server.start_process();
    co_await sleep_for(1min);
    co_return {};
  }
};

TEST_F(RollbackTest, DiskKeepsItsDataAgainstAnEntryOfALowerEpoch) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const ExtentPage first_page = load_map().decode_page({id, 0});
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, list_members({id, 0})));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await commit_change(encode_record(make_page_key({id, 0}), first_page)));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await expect_check("map_recovering"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(RollbackTest, MapThatOneServerConfirmsAbandonsNoCreation) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    Machine* outdated = list_other_servers(list_members({id, 0}))[0];
    outdated->stop_process(StopKind::kill);
    const auto undo_creation = [](VolumeRecord& volume) { volume.state = VolumeState::creating; };
    EVAC_CO_TRY(co_await roll_back(make_image(id, undo_creation), *outdated));
    EXPECT_NE(load_map().find_volume("scans"), nullptr);
    co_await start_servers(list_other_servers({outdated}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, RecordOfTheRolledBackMapLosesDespiteItsHigherRevision) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    Machine* outdated = list_members({id, 0})[0];
    outdated->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await roll_back(database.save_image(), *outdated));
    VolumeRecord volume = *load_map().find_volume(id);
    volume.name = "renamed";
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
    co_await sleep_for(2s);
    co_await start_servers(list_other_servers({outdated}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, HalfOfTheServersConfirmNoMapEvenAfterItRecordsTheOthersAsOffline) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    stop_running_servers();
    replace_map(database.save_image());
    co_await start_servers(members);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      EXPECT_FALSE(co_await count_values("scans", 1)) << restart_count;
      replace_map(database.save_image());
    }
    co_await start_servers({list_other_servers(members)[0]});
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, HalfOfTheServersConfirmNoMapThatRecordsAllAsOffline) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    stop_running_servers();
    co_await sleep_for(1min);
    EXPECT_FALSE(load_map().get_disks().begin()->second.is_online());
    replace_map(database.save_image());
    co_await start_servers(members);
    EXPECT_FALSE(co_await count_values("scans", 1));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, {list_other_servers(members)[0]}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, HalfOfTheServersConfirmNoImageOfAMapThatWasRebuiltWithoutTheOthers) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    EVAC_CO_TRY(co_await rebuild_from(members));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    replace_map(database.save_image());
    EXPECT_FALSE(co_await count_values("scans", 1));
    EVAC_CO_TRY(co_await expect_check("map_unconfirmed"));
    co_await start_servers({list_other_servers(members)[0]});
    EXPECT_EQ(co_await has_check("map_unconfirmed"), false);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, DrainedServersAreAwaitedUntilTheirDisksAreRemoved) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    const std::vector<Machine*> drained_servers = list_other_servers(members);
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, drained_servers));
    stop_running_servers();
    replace_map(database.save_image());
    co_await start_servers(members);
    EXPECT_FALSE(co_await count_values("scans", 1));

    co_await start_servers(drained_servers);
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, drained_servers));
    stop_running_servers();
    replace_map(database.save_image());
    co_await start_servers(members);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, ServersThatOnlyAnUnconfirmedMapHasDrainedAreAwaited) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id, 0});
    stop_running_servers();
    replace_map(database.save_image());
    co_await start_servers(members);
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, list_other_servers(members)));
    replace_map(database.save_image());
    EXPECT_FALSE(co_await count_values("scans", 1));
    co_return co_await expect_check("map_unconfirmed");
  });
}

/// "scans" holds 2 in the true history, and 3 in that of a rolled-back map.
class DivergedRollbackTest : public MapRecoveryTest {
 protected:
  using MapRecoveryTest::MapRecoveryTest;

  Task<Result<void>> fail_servers(std::vector<Machine*> servers) {
    for (Machine* server : servers) {
      if (server->is_running()) server->stop_process(StopKind::kill);
    }
    co_await sleep_for(kStartTime);
    co_return co_await change_disks(DiskAction::mark_failed, servers);
  }

  /// Runs only `outdated_servers_` on `image`, and marks the disks of the others as failed.
  Task<Result<void>> restore_outdated_cluster(MapDatabase::Image image) {
    co_await sleep_for(2s);
    stop_running_servers();
    replace_map(std::move(image));
    co_await start_servers(outdated_servers_);
    co_return co_await fail_servers(list_other_servers(outdated_servers_));
  }

  Task<Result<void>> write_both_histories() {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_return co_await overwrite_in_both_histories();
  }

  /// Leaves only `outdated_servers_` running, which are all but three.
  Task<Result<void>> overwrite_in_both_histories() {
    co_await sleep_for(2s);
    outdated_servers_ = list_members({volume_id_, 0});
    const std::vector<Machine*> other_servers = list_other_servers(outdated_servers_);
    outdated_servers_.pop_back();
    outdated_servers_.insert(outdated_servers_.end(), other_servers.begin(),
                             other_servers.end() - 2);
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await restore_outdated_cluster(std::move(image)));
    co_return co_await fill_volume("scans", 3, 1);
  }

  Task<Result<void>> select_true_history() {
    co_await start_servers(list_other_servers(outdated_servers_));
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("two histories")));
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));

    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    co_await start_servers(outdated_servers_);
    co_return co_await expect_value("scans", 2, 1);
  }

  VolumeId volume_id_ = VolumeId::none;
  std::vector<Machine*> outdated_servers_;
};

TEST_F(DivergedRollbackTest, WritesOfBothHistoriesAreKeptUntilTheOperatorSelectsOne) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_both_histories());
    co_return co_await select_true_history();
  });
}

TEST_F(DivergedRollbackTest, HistoryThatARebuildHasMissedIsNotFreed) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_both_histories());
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    co_return co_await select_true_history();
  });
}

TEST_F(DivergedRollbackTest, GrowthThatTheRolledBackMapRepeatsFreesNoExtent) {
  run_operator([&]() -> Task<Result<void>> {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const auto write_new_extent = [&](uint8_t value) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{volume_id_, 2 * kExtentSize}));
      const auto client = create_client();
      const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
      co_return co_await volume->write(kExtentSize, make_block(value));
    };
    outdated_servers_ = list_members({volume_id_, 0});
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await write_new_extent(2));
    EVAC_CO_TRY(co_await restore_outdated_cluster(std::move(image)));
    EVAC_CO_TRY(co_await write_new_extent(3));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));

    co_await start_servers(list_other_servers(outdated_servers_));
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("two histories")));
    const ValueCounts counts = EVAC_CO_TRY(co_await count_values("scans", 2));
    EXPECT_EQ(counts, (ValueCounts{{1, 1}, {-1, 1}}));
    co_return {};
  });
}

/// Both histories grow "scans" and write the new extent, and the second raises its version floor.
/// The parameters are the number of the first history's servers in the rebuild, and whether etcd is
/// emptied before it.
class DivergedFloorTest : public DivergedRollbackTest,
                          public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  Task<Result<void>> write_new_extent(uint8_t value, uint64_t block_index, bool is_trimmed) {
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{volume_id_, 2 * kExtentSize}));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    const uint64_t offset = kExtentSize + block_index * kBlockSize;
    EVAC_CO_TRY(co_await volume->write(offset, make_block(value)));
    if (is_trimmed) EVAC_CO_TRY(co_await volume->write_zeroes(offset, kBlockSize));
    co_await volume->close();
    co_return {};
  }

  Task<Result<void>> write_both_growths() {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    outdated_servers_ = list_members({volume_id_, 0});
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await write_new_extent(2, 0, /*is_trimmed=*/false));
    EVAC_CO_TRY(co_await restore_outdated_cluster(std::move(image)));
    EVAC_CO_TRY(co_await write_new_extent(3, 1, /*is_trimmed=*/false));
    EVAC_CO_TRY(co_await write_new_extent(3, 2, /*is_trimmed=*/true));
    co_await sleep_for(1min);
    EXPECT_GT(load_map().find_entry({volume_id_, 1})->fence.version, Version());
    co_return {};
  }
};

INSTANTIATE_TEST_SUITE_P(, DivergedFloorTest,
                         testing::Combine(testing::Values(0, 1, 2, 3), testing::Bool()));

TEST_P(DivergedFloorTest, FloorOfOneHistoryErasesNoBlockOfTheOther) {
  run_operator([&]() -> Task<Result<void>> {
    const auto [server_count, is_etcd_emptied] = GetParam();
    EVAC_CO_TRY(co_await write_both_growths());
    const std::vector<Machine*> holders = list_other_servers(outdated_servers_);
    if (is_etcd_emptied) replace_map();
    const auto first_absent = holders.begin() + static_cast<ptrdiff_t>(server_count);
    for (const auto& servers :
         {std::vector(holders.begin(), first_absent), std::vector(first_absent, holders.end())}) {
      co_await start_servers(servers);
      EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
      co_await sleep_for(2 * kStartTime);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans", 2)), (ValueCounts{{1, 1}, {-1, 1}}));
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, outdated_servers_));
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans", 2))[2], 1U);
    co_return {};
  });
}

/// Three servers have the first history. The second moves its extent between the other six.
class ReplacedGrowthTest : public DivergedRollbackTest {
 protected:
  ReplacedGrowthTest()
      : DivergedRollbackTest({.server_count = 9,
                              .rack_count = 9,
                              .maximum_disk_latency = 5ms,
                              .extent_blocks = kExtentBlocks}) {}

  Task<Result<void>> grow_and_fill(uint8_t value) {
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{volume_id_, 2 * kExtentSize}));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    EVAC_CO_TRY(co_await volume->write(kExtentSize, make_block(value)));
    co_await volume->close();
    co_return {};
  }
};

TEST_F(ReplacedGrowthTest, RemovalInARolledBackMapFreesNoCopyOfTheOtherHistory) {
  run_operator([&]() -> Task<Result<void>> {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::vector<Machine*> holders = list_other_servers(list_members({volume_id_, 0}));
    holders.resize(kReplicaCount);
    outdated_servers_ = list_other_servers(holders);
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    EVAC_CO_TRY(co_await grow_and_fill(2));
    EVAC_CO_TRY(co_await restore_outdated_cluster(std::move(image)));
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, {holders[2]}));
    EVAC_CO_TRY(co_await grow_and_fill(3));
    const std::vector<Machine*> first_members = list_members({volume_id_, 1});
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, first_members));
    co_await sleep_for(1min);
    EXPECT_THAT(list_members({volume_id_, 1}),
                testing::Each(testing::Not(testing::AnyOfArray(first_members))));
    for (Machine* server : {holders[0], holders[1]}) {
      co_await start_servers({server});
      EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
      co_await sleep_for(2 * kStartTime);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans", 2)), (ValueCounts{{1, 1}, {-1, 1}}));
    co_return {};
  });
}

TEST_F(DivergedRollbackTest, PurgeOfAnotherVolumeWithTheSameIdFreesNoData) {
  run_operator([&]() -> Task<Result<void>> {
    outdated_servers_ = list_other_servers({});
    outdated_servers_.resize(kReplicaCount);
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers(outdated_servers_));
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 2, 1)).id;
    EVAC_CO_TRY(co_await restore_outdated_cluster(std::move(image)));
    const VolumeId other_id = EVAC_CO_TRY(co_await create_filled_volume("temporary", 3, 1)).id;
    EXPECT_EQ(other_id, volume_id_);
    EVAC_CO_TRY(co_await purge_volume(other_id));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));

    for (Machine* server : list_other_servers(outdated_servers_)) {
      co_await start_servers({server});
      EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    }
    co_return co_await expect_value("scans", 2, 1);
  });
}

/// The rolled-back map has a fourth server, to which the extent can move.
class MovedAfterRollbackTest : public DivergedRollbackTest {
 protected:
  MovedAfterRollbackTest()
      : DivergedRollbackTest({.server_count = 7,
                              .rack_count = 7,
                              .maximum_disk_latency = 5ms,
                              .extent_blocks = kExtentBlocks}) {}

  /// Replaces the member that the rolled-back map has added.
  Task<Result<void>> move_extent_again() {
    const MapState state = load_map();
    const DiskId disk = state.find_entry({volume_id_, 0})->joins.at(0).disk;
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {&find_server(*state.find_disk(disk))}));
    EXPECT_FALSE(load_map().find_entry({volume_id_, 0})->has_member(disk));
    co_return {};
  }
};

TEST_F(MovedAfterRollbackTest, MissedHistoryIsNotFreedAfterAMoveBeforeTheRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_both_histories());
    EVAC_CO_TRY(co_await move_extent_again());
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    co_return co_await select_true_history();
  });
}

TEST_F(MovedAfterRollbackTest, MissedHistoryIsNotFreedAfterAMoveSinceTheRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_both_histories());
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EVAC_CO_TRY(co_await move_extent_again());
    co_return co_await select_true_history();
  });
}

TEST_F(MovedAfterRollbackTest, LossThatWasAcceptedBeforeBothHistoriesFreesNeither) {
  run_operator([&]() -> Task<Result<void>> {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({volume_id_, 0});
    EVAC_CO_TRY(co_await fail_servers(members));
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{volume_id_, {0}}));
    co_await start_servers(members);
    EVAC_CO_TRY(co_await overwrite_in_both_histories());
    EVAC_CO_TRY(co_await move_extent_again());
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    co_return co_await select_true_history();
  });
}

TEST_F(MovedAfterRollbackTest, MissedHistoryOfFormat2IsNotFreed) {
  database.set_entry_format(2);
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_both_histories());
    EVAC_CO_TRY(co_await move_extent_again());
    database.set_entry_format(kMapFormatVersion);
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    co_return co_await select_true_history();
  });
}

/// Both histories add disks to a cluster of three servers, and give them the same ids. The
/// parameter is the format in which they do so.
class ReusedDiskIdTest : public DivergedRollbackTest, public testing::WithParamInterface<uint8_t> {
 protected:
  ReusedDiskIdTest() { database.set_entry_format(GetParam()); }

  /// Leaves only `outdated_servers_` running.
  Task<Result<void>> write_with_new_disks(Network& network) {
    client_network = &network;
    const std::vector<Machine*> servers = list_other_servers({});
    stop_running_servers();
    co_await start_servers({servers[0], servers[1], servers[2]});
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await fail_servers({servers[0], servers[1]}));
    co_await start_servers({servers[3], servers[4]});
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    co_await sleep_for(kStartTime);

    outdated_servers_ = {servers[0], servers[1], servers[5]};
    stop_running_servers();
    replace_map(std::move(image));
    co_await start_servers(outdated_servers_);
    EVAC_CO_TRY(co_await fail_servers({servers[2]}));
    EVAC_CO_TRY(co_await fill_volume("scans", 3, 1));
    database.set_entry_format(kMapFormatVersion);
    co_return {};
  }
};

INSTANTIATE_TEST_SUITE_P(, ReusedDiskIdTest, testing::Values(2, kMapFormatVersion));

TEST_P(ReusedDiskIdTest, RebuildKeepsBothHistories) {
  run_script([&](Network& network) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_with_new_disks(network));
    co_return co_await select_true_history();
  });
}

TEST_P(ReusedDiskIdTest, HistoryThatARebuildHasMissedIsNotFreed) {
  run_script([&](Network& network) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_with_new_disks(network));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    co_return co_await select_true_history();
  });
}

TEST_F(RollbackTest, CopyThatPrecedesAllMemberChangesIsNoRollback) {
  run_operator([&]() -> Task<Result<void>> {
    const ExtentId extent{EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id, 0};
    const auto replace_members = [&](std::vector<Machine*> servers) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await change_disks(DiskAction::drain, servers));
      co_return co_await change_disks(DiskAction::undrain, servers);
    };
    EVAC_CO_TRY(co_await replace_members({list_members(extent)[0]}));
    const std::vector<Machine*> members = list_members(extent);
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {members[0]}));
    for (int timeline_count = 0; timeline_count < 8; ++timeline_count) {
      replace_map(database.save_image());
      EVAC_CO_TRY(co_await replace_members({list_members(extent)[0]}));
    }
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, members));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({members[0]})));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));

    co_await start_servers({members[0]});
    EXPECT_FALSE(load_map().get_cluster()->is_recovering);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(RollbackTest, MissedFenceIsMergedAfterARolledBackMapHasRewrittenTheRecord) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    std::vector<Machine*> absent_servers = list_members({id, 0});
    absent_servers.pop_back();
    const std::vector<Machine*> outdated_servers = list_other_servers(absent_servers);
    for (Machine* server : outdated_servers) server->stop_process(StopKind::kill);
    MapDatabase::Image image = database.save_image();
    VolumeRecord volume = *load_map().find_volume(id);
    VolumeRecord fenced = volume;
    fenced.owner = "other-host";
    apply_ownership_event(fenced, EvictEvent{}, database.get_revision());
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), fenced)));
    co_await sleep_for(2s);
    stop_running_servers();
    replace_map(std::move(image));
    co_await start_servers(outdated_servers);
    volume.owner = "third-host";
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers));
    co_await start_servers(absent_servers);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_THAT(load_map().find_volume(id)->fences.owners, testing::ElementsAre("other-host"));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(RollbackTest, OutdatedCopyDoesNotRestoreALiftedFence) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    VolumeRecord volume = *load_map().find_volume(id);
    volume.owner = "other-host";
    apply_ownership_event(volume, EvictEvent{}, database.get_revision());
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
    co_await sleep_for(2s);
    list_members({id, 0})[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await call_controller(UnfenceVolumeRequest{id, "other-host"}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_THAT(load_map().find_volume(id)->fences.owners, testing::IsEmpty());
    co_return co_await wait_until_healthy();
  });
}

TEST_F(RollbackTest, StaleReadOfEtcdIsNoRollback) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1));
    database.set_conditions({.stale_revision = database.get_revision()});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    EXPECT_FALSE(load_map().get_cluster()->is_recovering);
    co_return {};
  });
}

TEST_F(RollbackTest, InterimClusterDoesNotOverwriteTheIntactMap) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1));
    co_await sleep_for(30s);
    const Uuid cluster_id = load_map().get_cluster()->id;
    const MapDatabase::Image image = database.save_image();
    replace_map();
    co_await sleep_for(kStartTime);
    database.restore_image(image);
    co_await sleep_for(kStartTime);
    EXPECT_EQ(load_map().get_cluster()->id, cluster_id);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(RollbackTest, UnconfirmedMapGivesNoBackup) {
  run_operator([&]() -> Task<Result<void>> {
    stop_running_servers();
    replace_map(database.save_image());
    const auto backup = co_await call_controller(BackupMapRequest{});
    EXPECT_THAT(backup ? "" : backup.error().message, testing::HasSubstr("not confirmed"));
    co_return {};
  });
}

TEST_F(RollbackTest, UnconfirmedMapRemovesNoDisk) {
  run_operator([&]() -> Task<Result<void>> {
    Machine& server = find_server(*load_map().find_disk(DiskId{1}));
    server.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, {&server}));
    EXPECT_TRUE(
        EVAC_CO_TRY(co_await call_controller(ListDisksRequest{})).disks[0].is_safe_to_pull());
    stop_running_servers();
    replace_map(database.save_image());
    EXPECT_FALSE(
        EVAC_CO_TRY(co_await call_controller(ListDisksRequest{})).disks[0].is_safe_to_pull());
    EXPECT_FALSE(co_await change_disks(DiskAction::remove, {&server}));
    co_await start_servers(list_other_servers({&server}));
    co_return co_await change_disks(DiskAction::remove, {&server});
  });
}

TEST_F(RollbackTest, ClusterWithoutVolumesRefusesAForeignBackup) {
  run_operator([&]() -> Task<Result<void>> {
    MapBackup backup = EVAC_CO_TRY(co_await call_controller(BackupMapRequest{}));
    backup.cluster.id = get_random().draw_uuid();
    const auto result = co_await call_controller(RestoreMapRequest{backup});
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("the disks belong to"));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(RollbackTest, OneBlankDiskBesideOneOldDiskDoesNotHideALostMap) {
  run_operator([&]() -> Task<Result<void>> {
    stop_running_servers();
    replace_map();
    cluster.replace_disk(cluster.get_slots()[0]);
    co_await start_servers({&cluster.get_servers().front(), &cluster.get_servers().back()});
    co_return co_await expect_check("map_lost");
  });
}

TEST_F(RollbackTest, IsRecognizedByADiskOfFormat1AfterTheRevisionsHaveCaughtUp) {
  run_operator([&]() -> Task<Result<void>> {
    cluster.get_servers()[0].stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    MapDatabase::Image image = database.save_image();
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    Machine& server = *list_members({id, 0})[0];
    const Revision revision = database.get_revision();
    stop_running_servers();
    const MapState state = load_map();
    cluster.get_state_directory(server.get_host()).files["map-position"] =
        encode_value(state.get_cluster()->id) +
        encode_value(HistoryPosition{state.find_timeline(revision), revision});
    EVAC_CO_TRY(co_await erase_disk_records(server));
    replace_map(std::move(image));
    while (database.get_revision() <= revision) {
      EVAC_CO_TRY(co_await commit_change(encode_record(kSequenceKey, get_random().draw_uuid())));
    }
    server.start_process();
    co_await sleep_for(1min);
    co_return co_await expect_check("map_recovering");
  });
}

}  // namespace
}  // namespace evac::simulation::rollback_test
