#include "map/ownership.h"
#include "protocol/trash_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::missed_name_test {
namespace {

/// The disks of the volume "scans" miss a change of its name, and the map is rebuilt from them.
class MissedNameTest : public MapRecoveryTest {
 protected:
  /// A volume of many extents has a copy of its record on every disk. It has no data, which could
  /// turn the completion into another rebuild.
  Task<Result<void>> create_volume_and_stop_members() {
    const CreateVolumeRequest request{"scans", kExtentCount * kExtentSize, false,
                                      get_random().draw_uuid()};
    volume_id_ = EVAC_CO_TRY(co_await call_controller(request)).id;
    co_await sleep_for(2s);
    members_ = stop_members({volume_id_, 0});
    co_await sleep_for(kStartTime);
    co_return {};
  }

  /// Bypasses the controller, which waits for the stopped servers.
  Task<Result<void>> commit_rename(VolumeId id, std::string name) {
    VolumeRecord volume = *load_map().find_volume(id);
    volume.name = std::move(name);
    volume.name_revision = database.get_revision();
    apply_ownership_event(volume, EvictEvent{}, database.get_revision());
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
    co_await sleep_for(2s);
    co_return {};
  }

  Task<Result<Revision>> commit_takeover() {
    VolumeRecord volume = *load_map().find_volume(volume_id_);
    volume.owner = "old-host";
    apply_ownership_event(volume, EvictEvent{}, database.get_revision());
    volume.owner = "new-host";
    return commit_change(encode_record(make_volume_key(volume_id_), volume));
  }

  Task<Result<void>> complete_map() {
    co_await start_servers(list_other_servers(members_));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_return {};
  }

  /// The client's host owns the volume as "archive", and opens it as "scans" on the rebuilt map.
  Task<Result<void>> check_connection_to_former_name(bool has_second_rebuild) {
    const VolumeId other_id = EVAC_CO_TRY(co_await create_filled_volume("other", 1, 1)).id;
    const std::string host = load_map().find_volume(other_id)->owner;
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    VolumeRecord record = *load_map().find_volume(volume_id_);
    record.owner = host;
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(volume_id_), record)));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    if (has_second_rebuild) {
      EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    } else {
      EVAC_CO_TRY(co_await complete_map());
    }
    EXPECT_EQ(load_map().find_volume(volume_id_)->owner, host);
    const Result<void> result = co_await volume->write(0, make_block(3));
    EXPECT_TRUE(!result && result.error().code == ErrorCode::fenced);
    co_return co_await fill_volume("archive", 4, 1);
  }

  /// Creates a volume on the running servers, and names it "scans".
  Task<Result<VolumeId>> create_successor() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("successor", 2, 1)).id;
    EVAC_CO_TRY(co_await commit_rename(id, "scans"));
    co_return id;
  }

  VolumeId volume_id_ = VolumeId::none;
  std::vector<Machine*> members_;
};

TEST_F(MissedNameTest, ReusedNameGoesToTheLaterVolume) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    const VolumeId successor_id = EVAC_CO_TRY(co_await create_successor());
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "archive");
    EXPECT_EQ(load_map().find_volume(successor_id)->name, "scans");
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(MissedNameTest, RevertedRenameIsNotApplied) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    list_other_servers(members_).front()->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "scans"));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "scans");
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_check("map_unknown_extents")));
    co_return {};
  });
}

TEST_F(MissedNameTest, PurgedVolumeGoesToTheTrash) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    // The purge takes effect, but reports the unreachable servers.
    EXPECT_FALSE(co_await purge_volume(volume_id_));
    EVAC_CO_TRY(co_await create_successor());
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EXPECT_TRUE(load_map().find_volume(volume_id_)->holds_name());
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->state, VolumeState::trashed);
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(MissedNameTest, RenameEvictsTheOwnerOfTheFormerName) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(3)));
    EVAC_CO_TRY(co_await complete_map());
    co_await sleep_for(2s);
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "archive");
    EXPECT_FALSE(load_map().find_volume(volume_id_)->has_owner());
    EXPECT_FALSE(co_await volume->write(0, make_block(4)));
    co_return {};
  });
}

TEST_F(MissedNameTest, RenameKeepsTheMissedOwnerOfTheNewName) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    VolumeRecord volume = *load_map().find_volume(volume_id_);
    volume.owner = "host";
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(volume_id_), volume)));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "archive");
    EXPECT_EQ(load_map().find_volume(volume_id_)->owner, "host");
    co_return {};
  });
}

TEST_F(MissedNameTest, CompletionFencesTheMissedOwnersConnectionToTheFormerName) {
  run_operator([&] { return check_connection_to_former_name(false); });
}

TEST_F(MissedNameTest, SecondRebuildFencesTheMissedOwnersConnectionToTheFormerName) {
  run_operator([&] { return check_connection_to_former_name(true); });
}

TEST_F(MissedNameTest, RenameThatTwoRebuildsHaveMissedIsTakenIn) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "archive"));
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "archive");
    co_return {};
  });
}

TEST_F(MissedNameTest, OwnerAndFenceThatTwoRebuildsHaveMissedAreMerged) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_takeover());
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    const VolumeRecord volume = *load_map().find_volume(volume_id_);
    EXPECT_EQ(volume.owner, "new-host");
    EXPECT_EQ(volume.fences.owners, std::vector<std::string>{"old-host"});
    co_return {};
  });
}

TEST_F(MissedNameTest, WriterBetweenTwoRebuildsSupersedesTheMissedOwner) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_takeover());
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await fill_volume("scans", 1, 1));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    const std::string expected_owner = load_map().find_volume(volume_id_)->owner;
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->owner, expected_owner);
    co_return {};
  });
}

TEST_F(MissedNameTest, RebuildWaitsIfOneServerAloneHasTheRecordOfAVolume) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    const std::vector<Machine*> members = list_members({id, 0});
    members[0]->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await commit_rename(id, "archive"));
    stop_running_servers();
    replace_map();
    const std::vector<Machine*> absent = {members[1], members[2]};
    co_await start_servers(list_other_servers(absent));
    EXPECT_FALSE(co_await call_controller(ReconcileMapRequest{}));
    co_await start_servers({members[1]});
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("archive", 1, 1);
  });
}

TEST_F(MissedNameTest, ExchangedNamesAreTakenIn) {
  run_operator([&]() -> Task<Result<void>> {
    const CreateVolumeRequest request{"other", kExtentCount * kExtentSize, false,
                                      get_random().draw_uuid()};
    const VolumeId other_id = EVAC_CO_TRY(co_await call_controller(request)).id;
    EVAC_CO_TRY(co_await create_volume_and_stop_members());
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "temporary"));
    EVAC_CO_TRY(co_await commit_rename(other_id, "scans"));
    EVAC_CO_TRY(co_await commit_rename(volume_id_, "other"));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_EQ(load_map().find_volume(volume_id_)->name, "other");
    EXPECT_EQ(load_map().find_volume(other_id)->name, "scans");
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::missed_name_test
