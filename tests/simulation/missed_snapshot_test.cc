#include <gmock/gmock.h>

#include "simulation/snapshot_fixture.h"
#include "support/expected_failure.h"

namespace evac::simulation::missed_snapshot_test {
namespace {

using testing::ElementsAre;

/// The members of the first extent of "scans" are stopped while its snapshots change.
class MissedSnapshotTest : public SnapshotFixture {
 protected:
  /// Leaves the value 1 in the snapshot "known", and 2 in the volume.
  Task<Result<void>> create_history() {
    const CreateVolumeRequest request{.name = "scans",
                                      .size_bytes = kExtentCount * kExtentSize,
                                      .creation_id = get_random().draw_uuid(),
                                      .stripe_width = 1};
    id_ = EVAC_CO_TRY(co_await call_controller(request)).id;
    EVAC_CO_TRY(co_await fill_volume("scans", 1, kExtentCount));
    EVAC_CO_TRY(co_await take_snapshot("scans", "known"));
    EVAC_CO_TRY(co_await fill_and_release(2, kExtentCount));
    outdated_ = list_members({id_, 0});
    co_return {};
  }

  Task<Result<void>> fill_and_release(uint8_t value, size_t extent_count) {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    for (size_t index = 0; index < extent_count; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kExtentSize, make_block(value)));
    }
    co_await volume->close();
    co_await sleep_for(2 * kStartTime);
    co_return {};
  }

  Task<Result<void>> rebuild_without_snapshot() {
    EVAC_CO_TRY(co_await create_history());
    stop_members({id_, 0});
    EVAC_CO_TRY(co_await take_snapshot("scans", "missed", {.lock_duration = 1h}));
    EVAC_CO_TRY(co_await rebuild_from(outdated_));
    EXPECT_THAT(list_snapshot_names("scans"), ElementsAre("known"));
    co_return {};
  }

  Task<Result<void>> complete_map() {
    std::vector<Machine*> servers = list_other_servers({});
    std::erase_if(servers, [](const Machine* server) { return server->is_running(); });
    co_await start_servers(servers);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await wait_until_healthy();
  }

  VolumeId id_ = VolumeId::none;
  std::vector<Machine*> outdated_;
};

TEST_F(MissedSnapshotTest, LockedSnapshotReturnsAfterAnOverwrite) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_without_snapshot());
    EVAC_CO_TRY(co_await fill_and_release(3, 1));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_THAT(list_snapshot_names("scans"), ElementsAre("known", "missed"));
    EVAC_CO_TRY(co_await expect_value("scans/known", 1));
    EVAC_CO_TRY(co_await expect_value("scans/missed", 2));
    EVAC_CO_TRY(co_await expect_value("scans", 3, 1));
    EXPECT_FALSE(
        co_await call_controller(DeleteSnapshotsRequest{refer_to_snapshot("scans", "missed")}));
    co_return {};
  });
}

TEST_F(MissedSnapshotTest, SnapshotOfAWrittenVolumeSucceedsBesideUnconfirmedExtents) {
  script_timeout = 10min;
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_without_snapshot());
    EXPECT_FALSE(load_map().get_unconfirmed_extents().empty());
    EVAC_CO_TRY(co_await fill_and_release(3, 1));
    const auto creation = co_await take_snapshot("scans", "early");
    const std::string message = creation ? "" : creation.error().message;
    EXPECT_KNOWN_FAILURE(EXPECT_THAT(message, testing::Not(testing::HasSubstr("was abandoned"))));
    EVAC_CO_TRY(co_await complete_map());
    EVAC_CO_TRY(co_await take_snapshot("scans", "late"));
    EXPECT_THAT(list_snapshot_names("scans"), ElementsAre("known", "missed", "late"));
    EVAC_CO_TRY(co_await expect_value("scans/missed", 2));
    co_return co_await expect_value("scans/late", 3, 1);
  });
}

/// A snapshot needs a settled volume, so the rebuild must leave no extent unconfirmed.
TEST_F(MissedSnapshotTest, LockedSnapshotReturnsAfterAnOverwriteAndASnapshotOfTheSameName) {
  run_operator([&]() -> Task<Result<void>> {
    id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await take_snapshot("scans", "known"));
    EVAC_CO_TRY(co_await fill_and_release(2, 1));
    const std::vector<Machine*> members = list_members({id_, 0});
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await take_snapshot("scans", "missed", {.lock_duration = 1h}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({members[1], members[2]})));
    co_await start_servers({members[1], members[2]});
    EVAC_CO_TRY(co_await fill_and_release(3, 1));
    EXPECT_THAT(list_snapshot_names("scans"), ElementsAre("known"));
    // The returned members keep their record until the reconciliation.
    const auto creation = co_await take_snapshot("scans", "missed");
    EXPECT_THAT(creation ? "" : creation.error().message, testing::HasSubstr("cannot store it"));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_THAT(list_snapshot_names("scans"), ElementsAre("known", "missed-2", "missed"));
    EVAC_CO_TRY(co_await expect_value("scans/known", 1, 1));
    EVAC_CO_TRY(co_await expect_value("scans/missed-2", 2, 1));
    EVAC_CO_TRY(co_await expect_value("scans/missed", 3, 1));
    EXPECT_FALSE(
        co_await call_controller(DeleteSnapshotsRequest{refer_to_snapshot("scans", "missed-2")}));
    co_return {};
  });
}

TEST_F(MissedSnapshotTest, OverwrittenVersionsAreFreedOnceNoSnapshotCanReturn) {
  run_operator([&]() -> Task<Result<void>> {
    id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await rebuild_from(list_members({id_, 0})));
    EVAC_CO_TRY(co_await fill_and_release(2, 1));
    const ShowVolumeRequest request{id_};
    EXPECT_EQ(EVAC_CO_TRY(co_await call_controller(request)).snapshot_bytes, kBlockSize);
    EVAC_CO_TRY(co_await complete_map());
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await call_controller(request)).snapshot_bytes, 0U);
    co_return {};
  });
}

TEST_F(MissedSnapshotTest, MissedDeletionPrecedesTheExtentsWhoseVersionsAreReclaimed) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    stop_members({id_, 0});
    EVAC_CO_TRY(
        co_await call_controller(DeleteSnapshotsRequest{refer_to_snapshot("scans", "known")}));
    EVAC_CO_TRY(co_await rebuild_from(outdated_));
    const size_t unconfirmed_count = load_map().get_unconfirmed_extents().size();
    EXPECT_GT(unconfirmed_count, 0U);
    const auto check_order = [&]() -> Task<void> {
      while (!list_snapshot_names("scans").empty()) {
        EXPECT_EQ(load_map().get_unconfirmed_extents().size(), unconfirmed_count);
        const Revision revision = database.get_revision();
        while (database.get_revision() == revision) co_await sleep_for(50us);
      }
    };
    TaskScope checks;
    checks.spawn(check_order());
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_TRUE(checks.is_empty());
    co_return {};
  });
}

TEST_F(MissedSnapshotTest, SnapshotOfTwoAbsentMembersReturnsAfterAGrowth) {
  run_operator([&]() -> Task<Result<void>> {
    id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await fill_and_release(2, 1));
    const std::vector<Machine*> members = list_members({id_, 0});
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await take_snapshot("scans", "missed", {.lock_duration = 1h}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({members[1], members[2]})));
    EVAC_CO_TRY(co_await force_growth(id_, kExtentCount * kExtentSize));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await complete_map());
    co_return co_await expect_value("scans/missed", 2, 1);
  });
}

class LateMemberTest : public MapRecoveryTest {
 protected:
  LateMemberTest() : MapRecoveryTest({.server_count = 8, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(LateMemberTest, LateMembersConfirmTheirExtentBesideThreeAbsentServers) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "known", {1, 1}}, 2min));
    const std::vector<Machine*> members = list_members({id, 0});
    std::vector<Machine*> servers = list_other_servers(members);
    servers.resize(servers.size() - kReplicaCount);
    servers.push_back(members[0]);
    EVAC_CO_TRY(co_await rebuild_from(servers));
    co_await start_servers({members[1], members[2]});
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans/known", 1, 1);
  });
}

class LateHolderTest : public MapRecoveryTest {
 protected:
  LateHolderTest() : MapRecoveryTest({.server_count = 10, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(LateHolderTest, LateHolderThatHasMissedASnapshotConfirmsNothing) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id =
        EVAC_CO_TRY(
            co_await call_controller(CreateVolumeRequest{
                .name = "scans", .size_bytes = kExtentCount * kExtentSize, .creation_id = {1, 2}}))
            .id;
    co_await sleep_for(kStartTime);
    const std::vector<Machine*> holders = stop_members({id, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "known", {1, 1}}, 2min));
    std::vector<Machine*> servers = list_other_servers(holders);
    // Three absent servers can have replaced the holders before the snapshot.
    servers.resize(servers.size() - kReplicaCount);
    servers.insert(servers.end(), {holders[0], holders[1]});
    EVAC_CO_TRY(co_await rebuild_from(servers));
    EXPECT_TRUE(load_map().find_entry({id, 0})->is_unconfirmed);
    co_await start_servers({holders[2]});
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_TRUE(load_map().find_entry({id, 0})->is_unconfirmed);
    co_return {};
  });
}

TEST_F(MissedSnapshotTest, InterruptedCloneResumesAfterAnIncompleteRebuild) {
  run_operator([&]() -> Task<Result<void>> {
    const CreateVolumeRequest request{.name = "scans", .size_bytes = kExtentSize};
    const VolumeTransfer transfer{.source = {1, 1}, .command = "clone"};
    {
      const auto client = create_client();
      EVAC_CO_TRY(co_await begin_creating_transfer(*client, request, transfer));
    }
    EVAC_CO_TRY(co_await rebuild_from(list_members({load_record("scans").id, 0})));
    const auto client = create_client();
    EVAC_CO_TRY(co_await begin_creating_transfer(*client, request, transfer));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::missed_snapshot_test
