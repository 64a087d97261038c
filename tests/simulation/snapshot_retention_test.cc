// Deletion, expiry, locks and policies, also across a loss of the map.

#include "controller/snapshots/snapshot_creator.h"
#include "net/rpc/frame.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/snapshot_fixture.h"

namespace evac::simulation::snapshot_retention_test {
namespace {

using Names = std::vector<std::string>;

class SnapshotRetentionTest : public SnapshotFixture {
 protected:
  SnapshotRetentionTest() { script_timeout = 5h; }

  Task<Result<EmptyResponse>> delete_snapshot(const std::string& name) {
    return call_controller(DeleteSnapshotsRequest{refer_to_snapshot("volume", name)});
  }

  Task<Result<void>> rebuild_map() {
    replace_map();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await wait_until_healthy();
  }
};

TEST_F(SnapshotRetentionTest, RebuildKeepsSnapshotsLocksAndDeletions) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("volume", 1));
    EVAC_CO_TRY(co_await take_snapshot("volume", "deleted"));
    EVAC_CO_TRY(co_await take_snapshot("volume", "locked", {.lock_duration = 1h}));
    EVAC_CO_TRY(co_await fill_volume("volume", 2, kExtentCount));
    EVAC_CO_TRY(co_await delete_snapshot("deleted"));
    EVAC_CO_TRY(co_await rebuild_map());
    EXPECT_EQ(list_snapshot_names("volume"), Names{"locked"});
    EXPECT_FALSE(co_await delete_snapshot("locked"));
    EVAC_CO_TRY(co_await take_snapshot("volume", "rebuilt"));
    EVAC_CO_TRY(co_await fill_volume("volume", 3, kExtentCount));
    EVAC_CO_TRY(co_await expect_value("volume/locked", 1));
    EVAC_CO_TRY(co_await expect_value("volume/rebuilt", 2));
    co_return co_await expect_value("volume", 3);
  });
}

TEST_F(SnapshotRetentionTest, DeletionKeepsItsBoundaryUntilTheDisksStoreTheMark) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("volume", 1));
    EVAC_CO_TRY(co_await take_snapshot("volume", "first"));
    stop_running_servers();
    EXPECT_FALSE(co_await delete_snapshot("first"));
    co_await sleep_for(30s);
    EXPECT_EQ(list_limits(load_record("volume").layers, SnapshotState::deleting).size(), 1);
    start_machines(cluster.get_servers());
    while (!load_record("volume").layers.boundaries.empty()) co_await sleep_for(1s);
    co_return {};
  });
}

TEST_F(SnapshotRetentionTest, OpenHandleOfADeletedSnapshotReadsItsContentsOrFails) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("volume", 1));
    EVAC_CO_TRY(co_await take_snapshot("volume", "first"));
    EVAC_CO_TRY(co_await fill_volume("volume", 2, kExtentCount));
    const auto client = create_client(1h);
    const auto snapshot = EVAC_CO_TRY(co_await client->open_volume("volume/first"));
    EVAC_CO_TRY(co_await snapshot->read(0, 1));
    EXPECT_EQ((co_await snapshot->write(0, make_block(3))).error().code,
              ErrorCode::permission_denied);
    EVAC_CO_TRY(co_await delete_snapshot("first"));
    while (true) {
      const auto data = co_await snapshot->read(0, 1);
      if (!data)
        co_return data.error().code == ErrorCode::not_found ? Result<void>()
                                                            : std::unexpected(data.error());
      EXPECT_EQ(data->at(0).data()[0], std::byte{1});
    }
  });
}

TEST_F(SnapshotRetentionTest, ClockStepEndsNoLockAndExpiresNothing) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    EVAC_CO_TRY(co_await take_snapshot("volume", "locked", {.lock_duration = 1min}));
    EVAC_CO_TRY(co_await take_snapshot("volume", "expiring", {.keep_duration = 1min}));
    EVAC_CO_TRY(co_await take_snapshot("volume", "newest", {.keep_duration = 1s}));
    for (Machine& controller : cluster.get_controllers()) controller.shift_wall_clock(24h);
    co_await sleep_for(30s);
    stop_machines(cluster.get_controllers());
    start_machines(cluster.get_controllers());
    co_await sleep_for(20s);
    EXPECT_EQ(list_snapshot_names("volume"), (Names{"locked", "expiring", "newest"}));
    EXPECT_FALSE(co_await delete_snapshot("locked"));
    EXPECT_FALSE(co_await purge_volume(load_record("volume").id));
    co_await sleep_for(20s);
    EXPECT_EQ(list_snapshot_names("volume"), (Names{"locked", "newest"}));
    EVAC_CO_TRY(co_await delete_snapshot("locked"));
    co_return {};
  });
}

TEST_F(SnapshotRetentionTest, PolicyTakesOneSnapshotInEachPeriodAndSkipsMissedOnes) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    EVAC_CO_TRY(co_await call_controller(
        SetSnapshotPolicyRequest{"volume", "often", 10s, {.keep_duration = 10min}}));
    while (list_snapshot_names("volume").size() < 2) co_await sleep_for(100ms);
    co_await sleep_for(32s);
    EXPECT_EQ(list_snapshot_names("volume").size(), 5);
    stop_machines(cluster.get_controllers());
    co_await sleep_for(60s);
    start_machines(cluster.get_controllers());
    co_await sleep_for(6s);
    EXPECT_EQ(list_snapshot_names("volume").size(), 6);
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_check("snapshot_overdue")));
    EVAC_CO_TRY(co_await call_controller(ReserveVolumeRequest{
        .volume = load_record("volume").id, .is_reserved = true, .allows_thin = true}));
    co_await sleep_for(30s);
    EXPECT_TRUE(load_record("volume").snapshots.policies.at(0).last_error.contains("reserved"));
    co_return co_await expect_check("snapshot_overdue");
  });
}

TEST_F(SnapshotRetentionTest, PolicyReportsThatMostOfAVolumeWasOverwritten) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("volume", 1));
    EVAC_CO_TRY(co_await call_controller(
        SetSnapshotPolicyRequest{"volume", "often", 1min, {.keep_duration = 1h}}));
    for (const size_t extent_count : {kExtentCount / 4, kExtentCount}) {
      const size_t count = list_snapshot_names("volume").size();
      while (list_snapshot_names("volume").size() == count) co_await sleep_for(1s);
      co_await sleep_for(2s);
      EXPECT_FALSE(EVAC_CO_TRY(co_await has_check("snapshot_growth")));
      EVAC_CO_TRY(co_await fill_volume("volume", 2, extent_count));
    }
    co_await sleep_for(70s);
    co_return co_await expect_check("snapshot_growth");
  });
}

TEST_F(SnapshotRetentionTest, RefusesASnapshotOnceAnExtentHasEightTimesItsSize) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    start_writer({"volume"});
    for (int index = 0; index < 9; ++index) {
      co_await wait_for_writes(kVolumeBlocks + 1);
      const auto response = co_await take_snapshot("volume", std::to_string(index));
      EXPECT_EQ(response.has_value(), index < 8);
      EXPECT_TRUE(response || response.error().code == ErrorCode::no_space);
    }
    co_return {};
  });
}

TEST_F(SnapshotRetentionTest, ShardsCountTheRetainedTrims) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("volume", 1, 1)).id;
    EVAC_CO_TRY(co_await take_snapshot("volume", "filled"));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    EVAC_CO_TRY(co_await take_snapshot("volume", "trimmed"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(2)));
    co_await sleep_for(30s);
    const MapState state = load_map();
    const DiskRecord& disk = *state.find_disk(state.find_entry({id, 0})->current[0]);
    const auto tallies = EVAC_CO_TRY(
        co_await client->get_connections().get_client(disk.address).call(MeasureVolumesRequest{}));
    EXPECT_EQ(tallies.at(0).retained_block_count, 1);
    EXPECT_EQ(tallies.at(0).largest_retained_record_count, 2);
    co_return {};
  });
}

TEST(ExtentHistoryTest, LongestAdmittedHistoryFitsIntoOneMessage) {
  const auto is_admitted = [](uint64_t retained_count) {
    return check_extent_history("volume", kMaximumExtentBlocks,
                                {.largest_retained_record_count = retained_count})
        .has_value();
  };
  const uint64_t retained_count = uint64_t{6} * kMaximumExtentBlocks;
  EXPECT_TRUE(is_admitted(retained_count));
  EXPECT_FALSE(is_admitted(retained_count + 1));
  // Integers have a variable length. The revisions of a rebuilt map start at the time in
  // microseconds.
  constexpr uint64_t kLastRevision = (uint64_t{1} << 56U) - 1;
  constexpr uint32_t kLastIndex = kMaximumExtentBlocks - 1;
  GetTableRequest::Response table;
  table.blocks.assign(
      retained_count + uint64_t{2} * kMaximumExtentBlocks,
      {kLastIndex, {kLastRevision, UINT64_MAX}, BlockState::data, Layer{kLastRevision}});
  table.promised_indices.assign(kMaximumExtentBlocks, kLastIndex);
  EXPECT_LT(encode_value(table).size(), kMaximumBodySize);
}

TEST_F(SnapshotRetentionTest, ImageWithAHigherClusterTimeShortensNoLock) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("volume", 1, 1));
    co_await sleep_for(2min);
    const MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await rebuild_map());
    EVAC_CO_TRY(co_await take_snapshot("volume", "locked", {.lock_duration = 1min}));
    replace_map(image);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(co_await delete_snapshot("locked"));
    co_await sleep_for(2min);
    EXPECT_TRUE(co_await delete_snapshot("locked"));
    co_return {};
  });
}

TEST_F(SnapshotRetentionTest, ReturningDisksWithAHigherClusterTimeShortenNoLock) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("volume", 1, 1)).id;
    co_await sleep_for(2s);
    const std::vector<Machine*> members = stop_members({id, 0});
    EVAC_CO_TRY(co_await commit_change(encode_record(kClusterTimeKey, Duration(10h))));
    EVAC_CO_TRY(co_await rebuild_from(members));
    EVAC_CO_TRY(co_await fill_volume("volume", 2, 1));
    EVAC_CO_TRY(co_await take_snapshot("volume", "locked", {.lock_duration = 1h}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_FALSE(co_await delete_snapshot("locked"));
    co_return {};
  });
}

/// The parameter is whether the lock returns in a third rebuild, instead of a completion.
class DisjointRebuildTest : public SnapshotRetentionTest,
                            public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, DisjointRebuildTest, testing::Bool());

TEST_P(DisjointRebuildTest, HigherClusterTimeOfTheSecondShortensNoLock) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("volume", 1, 1)).id;
    co_await sleep_for(2s);
    const std::vector<Machine*> members = stop_members({id, 0});
    EVAC_CO_TRY(co_await commit_change(encode_record(kClusterTimeKey, Duration(10h))));
    EVAC_CO_TRY(co_await rebuild_from(members));
    EVAC_CO_TRY(co_await fill_volume("volume", 2, 1));
    EVAC_CO_TRY(co_await take_snapshot("volume", "locked", {.lock_duration = 10min}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members)));
    if (GetParam()) {
      EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    } else {
      co_await start_servers(members);
      EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    }
    EXPECT_EQ(list_snapshot_names("volume"), Names{"locked"});
    EXPECT_FALSE(co_await delete_snapshot("locked"));
    co_await sleep_for(11min);
    EXPECT_TRUE(co_await delete_snapshot("locked"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_retention_test
