#include <gmock/gmock.h>

#include "client/volume_transfer.h"
#include "map/snapshots.h"
#include "protocol/loss_messages.h"
#include "protocol/snapshot_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::snapshot_loss_test {
namespace {

/// The volume "scans" has the value 1 in the snapshot "first", and 2 in its head.
class SnapshotLossTest : public MapRecoveryTest {
 protected:
  SnapshotLossTest() : MapRecoveryTest({.server_count = 12, .extent_blocks = kExtentBlocks}) {}

  Task<Result<void>> create_history() {
    const CreateVolumeRequest request{.name = "scans",
                                      .size_bytes = kExtentCount * kExtentSize,
                                      .creation_id = get_random().draw_uuid(),
                                      .stripe_width = 1};
    id_ = EVAC_CO_TRY(co_await call_controller(request)).id;
    EVAC_CO_TRY(co_await fill_volume("scans", 1, kExtentCount));
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "first", base_}, 2min));
    co_return co_await fill_volume("scans", 2, kExtentCount);
  }

  /// Precondition: the loss of `lost_count` extents has been accepted. Some can have a survivor.
  Task<Result<void>> expect_damaged_snapshot(size_t lost_count) {
    const size_t intact_count = kExtentCount - lost_count;
    EVAC_CO_TRY(co_await wait_until_healthy());
    ValueCounts head = EVAC_CO_TRY(co_await count_values("scans"));
    EXPECT_GT(head[0], 0);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans/first")),
              (ValueCounts{{-1, lost_count}, {1, intact_count}}));

    const CreateSnapshotRequest request{"scans", "second", get_random().draw_uuid()};
    EVAC_CO_TRY(co_await call_controller(request, 2min));
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans/second")), head);
    const auto client = create_client();
    const auto second = EVAC_CO_TRY(co_await client->open_volume("scans/second"));
    const ChangedRanges changes = EVAC_CO_TRY(co_await list_changed_ranges(*second, base_));
    EXPECT_EQ(count_data_bytes(changes), lost_count * kExtentSize + intact_count * kBlockSize);

    const std::vector volumes{*load_map().find_volume(id_)};
    const Result<void> reverted =
        co_await revert_to_snapshot(*client, volumes, "first", "revert", {});
    EXPECT_THAT(reverted ? "" : reverted.error().message, testing::HasSubstr("accept-loss"));
    EXPECT_FALSE(load_map().find_volume(id_)->transfer);
    co_return {};
  }

  VolumeId id_ = VolumeId::none;
  const Uuid base_{1, 1};
};

TEST_F(SnapshotLossTest, SnapshotSurvivesARebuildOfTheMap) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EVAC_CO_TRY(co_await wait_until_healthy());
    EVAC_CO_TRY(co_await expect_value("scans", 2));
    EVAC_CO_TRY(co_await fill_volume("scans", 3, kExtentCount));
    co_return co_await expect_value("scans/first", 1);
  });
}

TEST_F(SnapshotLossTest, AcceptedLossFailsEarlierSnapshotsAndCountsAsAChange) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    const std::vector<Machine*> members = stop_members({id_, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    const auto lost = EVAC_CO_TRY(co_await call_controller(ListLostExtentsRequest{id_}));
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{id_, lost.extent_indices}));
    co_return co_await expect_damaged_snapshot(lost.extent_indices.size());
  });
}

TEST_F(SnapshotLossTest, LossThatIsAcceptedAfterARebuildDoesTheSame) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    const std::vector<Machine*> members = list_members({id_, 0});
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members)));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    const auto lost = EVAC_CO_TRY(co_await call_controller(ListLostExtentsRequest{id_}));
    const ReconcileMapRequest request{.allows_incomplete = true, .accepted_volumes = {id_}};
    EVAC_CO_TRY(co_await call_controller(request));
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, members));
    co_return co_await expect_damaged_snapshot(lost.unconfirmed_indices.size());
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_loss_test
