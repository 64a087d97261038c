#include <gmock/gmock.h>

#include "protocol/client_messages.h"
#include "protocol/ownership_messages.h"
#include "protocol/trash_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::map_recovery_test {
namespace {

using testing::HasSubstr;

TEST_F(MapRecoveryTest, RecognizesRollbackAfterRevisionsHaveCaughtUpAndRemembersIt) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    const MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await call_controller(
        ChangeDisksRequest{DiskAction::drain, {DiskId{1}, DiskId{2}, DiskId{3}}}));
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2));
    co_await sleep_for(kStartTime);
    const Revision last_revision = database.get_revision();
    stop_machines(cluster.get_servers());
    replace_map(image);
    while (database.get_revision() <= last_revision) co_await sleep_for(1s);
    start_machines(cluster.get_servers());
    co_await sleep_for(kStartTime);

    stop_machines(cluster.get_servers());
    replace_map(database.save_image());
    EVAC_CO_TRY(co_await expect_check("map_recovering"));
    start_machines(cluster.get_servers());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1));
    co_return co_await expect_value("reports", 2);
  });
}

TEST_F(MapRecoveryTest, FencesOpenWritersOfBothKindsAndAcceptsNewOnes) {
  run_operator([&]() -> Task<Result<void>> {
    const auto client = create_client();
    std::map<std::string, std::shared_ptr<Volume>> writers;
    for (const std::string name : {"ordinary", "shared"}) {
      EVAC_CO_TRY(co_await call_controller(
          CreateVolumeRequest{name, kExtentSize, name == "shared", get_random().draw_uuid()}));
      writers[name] = EVAC_CO_TRY(co_await client->open_volume(name));
      EVAC_CO_TRY(co_await writers[name]->write(0, make_block(1)));
    }
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));

    for (const auto& [name, former] : writers) {
      const Result<void> write = co_await former->write(0, make_block(2));
      EXPECT_TRUE(!write && write.error().code == ErrorCode::fenced) << name;
      EVAC_CO_TRY(co_await expect_value(name, 1, 1));
      const auto latest = EVAC_CO_TRY(co_await client->open_volume(name));
      EVAC_CO_TRY(co_await latest->write(0, make_block(3)));
      EVAC_CO_TRY(co_await expect_value(name, 3, 1));
    }
    co_return {};
  });
}

TEST_F(MapRecoveryTest, WaitsForSoleCopyWhoseServerCrashesAfterReconciliation) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const ReplicaSet disks = load_map().find_entry({id, 0})->current;
    co_await sleep_for(1s);
    Machine& holder = *stop_members({id, 0})[2];
    replace_map();
    holder.start_process();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));

    holder.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await call_controller(
        ChangeDisksRequest{DiskAction::mark_failed, {disks[0], disks[1]}, /*is_forced=*/true}));
    co_await sleep_for(30s);
    holder.start_process();
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapRecoveryTest, ExtentOnMissingDisksFailsUntilTheyReturnEvenAfterAnotherLoss) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1)).id;
    const std::vector<Machine*> servers = stop_members({id, 0});
    for (size_t loss_count = 0; loss_count < 2; ++loss_count) {
      replace_map();
      const auto refusal = co_await call_controller(ReconcileMapRequest{});
      EXPECT_THAT(refusal ? "" : refusal.error().message, HasSubstr(servers[0]->get_host()));
      const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
      EXPECT_EQ(report.incomplete_volumes.size(), 1U);
      EVAC_CO_TRY(co_await expect_check("map_incomplete"));
      const size_t failed_count = report.incomplete_volumes.at(0).extent_count;
      const ValueCounts counts = EVAC_CO_TRY(co_await count_values("scans"));
      EXPECT_EQ(counts, (ValueCounts{{-1, failed_count}, {1, kExtentCount - failed_count}}));
    }
    for (Machine* server : servers) server->start_process();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(MapRecoveryTest, AcceptedLossZeroesOnlyExtentsWithoutCopyInThatVolume) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1)).id;
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2));
    const MapState state = load_map();
    size_t lost_count = 0;
    for (uint32_t index = 0; index < kExtentCount; ++index) {
      if (state.find_entry({id, index})->current == state.find_entry({id, 0})->current)
        ++lost_count;
    }
    stop_members({id, 0});
    replace_map();
    EXPECT_FALSE(co_await call_controller(ReconcileMapRequest{true, {id}}));
    const ReplicaSet members = state.find_entry({id, 0})->current;
    EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{
        DiskAction::mark_failed, {members.begin(), members.end()}, /*is_forced=*/true}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {id}}));

    const ValueCounts scans = EVAC_CO_TRY(co_await count_values("scans"));
    EXPECT_EQ(scans, (ValueCounts{{0, lost_count}, {1, kExtentCount - lost_count}}));
    const ValueCounts reports = EVAC_CO_TRY(co_await count_values("reports"));
    EXPECT_THAT(reports, testing::ElementsAre(testing::Key(-1), testing::Key(2)));
    co_return {};
  });
}

TEST_F(MapRecoveryTest, LateDisksKeepVolumeThatTheRebuildDidNotFind) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(1s);
    const std::vector<Machine*> servers = stop_members({id, 0});
    replace_map();
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EXPECT_EQ(report.volume_count, 0U);
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2));

    for (Machine* server : servers) server->start_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await expect_check("map_unknown_extents"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    EVAC_CO_TRY(co_await expect_value("reports", 2));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(MapRecoveryTest, PurgeThatOneRebuildHasOverruledFreesNothingInTheNext) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(1s);
    const std::vector<Machine*> servers = stop_members({id, 0});
    // The purge takes effect, but reports that the stopped servers have not learned of it.
    EXPECT_FALSE(co_await purge_volume(id));
    EXPECT_EQ(load_map().find_volume(id), nullptr);
    co_await sleep_for(kStartTime);
    replace_map();
    for (Machine* server : servers) server->start_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().get_volumes().at(id).state, VolumeState::trashed);
    EVAC_CO_TRY(co_await call_controller(RestoreVolumeRequest{id, "scans"}));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    EVAC_CO_TRY(co_await wait_until_healthy());

    const MapState state = load_map();
    find_server(*state.find_disk(state.find_entry({id, 0})->current[0]))
        .stop_process(StopKind::kill);
    replace_map();
    EXPECT_EQ(EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true})).volume_count, 1U);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapRecoveryTest, BlankDiskThatJoinedTheEmptyMapJoinsTheRebuiltOne) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    stop_machines(cluster.get_servers());
    replace_map();
    cluster.replace_disk(cluster.get_slots()[0]);
    for (Machine& server : cluster.get_servers()) {
      server.start_process();
      co_await sleep_for(kStartTime);
    }
    EVAC_CO_TRY(co_await expect_check("map_lost"));
    const auto backup = co_await call_controller(BackupMapRequest{});
    EXPECT_FALSE(backup);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await wait_until_healthy());
    EXPECT_TRUE(load_map().get_disks().at(DiskId{7}).is_online());
    co_return co_await expect_value("scans", 1);
  });
}

TEST_F(MapRecoveryTest, KeepsPausedDrainAndDoesNotRecordItAsComplete) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_evacuation_paused = true}));
    EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
    co_await sleep_for(1s);
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_await sleep_for(kStartTime);
    const MapState state = load_map();
    EXPECT_TRUE(state.get_settings().is_evacuation_paused);
    EXPECT_TRUE(state.find_disk(DiskId{1})->is_flagged());
    EXPECT_FALSE(state.find_disk(DiskId{1})->is_drain_recorded);
    co_return {};
  });
}

TEST_F(MapRecoveryTest, KeepsOwnersAndFences) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId owned = EVAC_CO_TRY(co_await create_filled_volume("owned", 1, 1)).id;
    const VolumeId fenced = EVAC_CO_TRY(co_await create_filled_volume("fenced", 2, 1)).id;
    const VolumeRecord record = *load_map().find_volume(fenced);
    EVAC_CO_TRY(co_await call_controller(
        FenceVolumeRequest{fenced, database.get_revision(), record.owner}));
    co_await sleep_for(1s);
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));

    EXPECT_TRUE(record.has_owner());
    EXPECT_EQ(load_map().find_volume(owned)->owner, record.owner);
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("fenced"));
    const Result<void> write = co_await volume->write(0, make_block(3));
    EXPECT_TRUE(!write && write.error().code == ErrorCode::fenced);
    co_return {};
  });
}

/// All servers but three miss the end of one history, and alone serve the start of another. The
/// parameter is the count of servers.
class ReusedVolumeIdTest : public MapRecoveryTest, public testing::WithParamInterface<size_t> {
 protected:
  explicit ReusedVolumeIdTest(VolumeIdSource id_source = get_sequential_volume_id)
      : MapRecoveryTest({.server_count = GetParam(),
                         .rack_count = GetParam(),
                         .maximum_disk_latency = 5ms,
                         .extent_blocks = kExtentBlocks,
                         .volume_id_source = id_source}) {}

  /// Creates "scans" and "reports", starts all servers, and returns those of the second history.
  Task<Result<std::vector<Machine*>>> create_in_both_histories() {
    std::vector<Machine*> outdated_servers = list_other_servers({});
    outdated_servers.resize(GetParam() - kReplicaCount);
    const bool is_majority = outdated_servers.size() > kReplicaCount;
    MapDatabase::Image image = database.save_image();
    for (Machine* server : outdated_servers) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    if (!is_majority) image = database.save_image();
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1));
    stop_running_servers();
    replace_map(image);
    co_await sleep_for(kStartTime);
    for (Machine* server : outdated_servers) server->start_process();
    const std::vector<Machine*> current_servers = list_other_servers(outdated_servers);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, current_servers));
    EVAC_CO_TRY(co_await create_filled_volume("reports", 2, 1));
    for (Machine* server : current_servers) server->start_process();
    co_await sleep_for(kStartTime);
    co_return outdated_servers;
  }
};

class RandomVolumeIdTest : public ReusedVolumeIdTest {
 protected:
  RandomVolumeIdTest() : ReusedVolumeIdTest(draw_volume_id) {}
};

INSTANTIATE_TEST_SUITE_P(, ReusedVolumeIdTest, testing::Values(6, 7));
INSTANTIATE_TEST_SUITE_P(, RandomVolumeIdTest, testing::Values(6, 7));

TEST_P(RandomVolumeIdTest, RecoversTheVolumesOfBothHistoriesAndPurgesOnlyOne) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_in_both_histories());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    const VolumeId purged_id = load_map().find_volume("reports")->id;
    EXPECT_EQ(get_creation_number(purged_id),
              get_creation_number(load_map().find_volume("scans")->id));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    EVAC_CO_TRY(co_await expect_value("reports", 2, 1));

    EVAC_CO_TRY(co_await purge_volume(purged_id));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_EQ(load_map().find_volume(purged_id), nullptr);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_P(ReusedVolumeIdTest, NeverMixesTwoMigratedVolumesThatARollbackGaveOneId) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> outdated_servers = EVAC_CO_TRY(co_await create_in_both_histories());
    const auto refusal = co_await call_controller(ReconcileMapRequest{});
    EXPECT_THAT(refusal ? "" : refusal.error().message, HasSubstr("same id"));

    for (Machine* server : outdated_servers) server->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    for (Machine* server : outdated_servers) server->start_process();
    const ReplicaSet disks = load_map().find_entry({VolumeId{1}, 0})->current;
    EVAC_CO_TRY(co_await call_controller(
        ChangeDisksRequest{DiskAction::drain, {disks.begin(), disks.end()}}));
    co_await sleep_for(30s);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(MapRecoveryTest, FullRecordSpaceIsReportedAndLosesNoWrittenExtent) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_controller(
        CreateVolumeRequest{"thin", 8192 * kExtentSize, false, get_random().draw_uuid()}));
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await expect_check("map_not_on_disks"));
    replace_map();
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_THAT(report.incomplete_volumes,
                testing::ElementsAre(testing::Field(&IncompleteVolume::name, "thin")));
    co_return co_await expect_value("scans", 1);
  });
}

/// Each disk stores the records of only half of the disks.
class GroupedMapRecoveryTest : public MapRecoveryTest {
 protected:
  GroupedMapRecoveryTest()
      : MapRecoveryTest({.disks_per_server = 11, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(GroupedMapRecoveryTest, KeepsTheRecordsOfAStoppedServer) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    const MapState before = load_map();
    cluster.get_servers()[0].stop_process(StopKind::kill);
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    const MapState after = load_map();
    for (const auto& [id, disk] : before.get_disks()) {
      EXPECT_EQ(after.get_disks().at(id).uuid, disk.uuid);
    }
    co_return co_await expect_value("scans", 1);
  });
}

TEST_F(GroupedMapRecoveryTest, IncludesDisksThatOpenLongAfterTheOthersOfTheirShard) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    stop_machines(cluster.get_servers());
    replace_map();
    for (DiskSlot& slot : cluster.get_slots()) {
      if (!slot.path.ends_with('0')) cluster.inject_faults(slot, {.latency = 200ms});
    }
    start_machines(cluster.get_servers());
    co_await sleep_for(kStartTime);
    const auto listing = co_await call_controller(ListVolumesRequest{}, 1s);
    EXPECT_THAT(listing ? "" : listing.error().message, HasSubstr("evac map reconcile"));

    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}, 1min));
    EXPECT_EQ(report.online_disk_count, cluster.get_slots().size());
    co_return co_await expect_value("scans", 1);
  });
}

}  // namespace
}  // namespace evac::simulation::map_recovery_test
