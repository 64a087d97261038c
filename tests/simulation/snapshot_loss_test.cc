#include <gmock/gmock.h>

#include "client/volume_transfer.h"
#include "map/incarnation.h"
#include "map/snapshots.h"
#include "protocol/loss_messages.h"
#include "protocol/snapshot_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/map_recovery_fixture.h"
#include "support/journal_damage.h"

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
    const RevertPlan plan{volumes, {*find_snapshot(volumes.front(), base_)}, "revert"};
    const Result<void> reverted = co_await revert_to_snapshot(*client, plan, {});
    EXPECT_THAT(reverted ? "" : reverted.error().message, testing::HasSubstr("accept-loss"));
    EXPECT_FALSE(load_map().find_volume(id_)->transfer);
    co_return {};
  }

  void erase_journals(const std::vector<Machine*>& stopped_servers) {
    for (const DiskSlot& slot : cluster.get_slots()) {
      if (std::ranges::count(stopped_servers, &cluster.get_servers()[slot.server_index]) > 0) {
        erase_journal(*slot.image);
      }
    }
  }

  /// Skips the disks that their peers have confirmed.
  Task<Result<void>> accept_salvage(std::vector<Machine*> servers) {
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    for (const Machine* server : servers) {
      const DiskRecord& disk = *state.list_server_disks(server->get_host()).back();
      AcceptSalvageRequest request;
      request.header.disk = disk.id;
      const auto result = co_await connections.get_client(disk.address).call(request);
      if (!result && result.error().code != ErrorCode::conflict) EVAC_CO_TRY(result);
    }
    co_return {};
  }

  size_t count_extents_on(const std::vector<Machine*>& servers) {
    size_t extent_count = 0;
    for (uint32_t index = 0; index < kExtentCount; ++index) {
      extent_count += std::ranges::is_permutation(list_members({id_, index}), servers) ? 1 : 0;
    }
    return extent_count;
  }

  /// Zeroes the head, and takes the snapshot "trimmed".
  Task<Result<void>> create_trimmed_snapshot() {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kExtentCount * kExtentSize));
    const CreateSnapshotRequest request{"scans", "trimmed", get_random().draw_uuid()};
    EVAC_CO_TRY(co_await call_controller(request, 2min));
    co_return {};
  }

  Task<Result<void>> expect_failed_trimmed_extents(size_t lost_count) {
    EVAC_CO_TRY(co_await wait_until_healthy());
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans/trimmed")),
              (ValueCounts{{-1, lost_count}, {0, kExtentCount - lost_count}}));
    EXPECT_FALSE(EVAC_CO_TRY(co_await count_values("scans")).contains(-1));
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

TEST_F(SnapshotLossTest, AcceptedSalvageFailsOnlyTheExtentsThatItDecides) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await create_trimmed_snapshot());
    const std::vector<Machine*> members = stop_members({id_, 0});
    const size_t lost_count = count_extents_on(members);
    erase_journals(members);
    co_await start_servers(members);
    EVAC_CO_TRY(co_await accept_salvage(members));
    co_return co_await expect_failed_trimmed_extents(lost_count);
  });
}

/// The parameter tells whether the clones precede the snapshot.
class AcceptedCloneTest : public SnapshotLossTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, AcceptedCloneTest, testing::Bool());

TEST_P(AcceptedCloneTest, DamagesOnlyLaterSnapshots) {
  run_operator([&]() -> Task<Result<void>> {
    id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const std::vector<Machine*> members = list_members({id_, 0});
    const auto get_image = [&](size_t index) -> MemoryDisk& {
      return *cluster
                  .get_slots()[static_cast<size_t>(std::ranges::find(cluster.get_servers(),
                                                                     members[index]->get_host(),
                                                                     &Machine::get_host) -
                                                   cluster.get_servers().begin())]
                  .image;
    };
    // No renewal of an incarnation reveals the clones.
    co_await sleep_for(kStartTime);
    database.set_conditions({.read_only_key = fmt::format("{}00000000", kIncarnationPrefix)});
    std::vector images{get_image(0), get_image(1), get_image(2)};
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "first", base_}, 2min));
    co_await sleep_for(1s);
    stop_members({id_, 0});
    if (!GetParam()) images = {get_image(0), get_image(1), get_image(2)};
    // It changes the record, but no boundary. The command fails, because no disk stores the lock.
    std::ignore = co_await call_controller(LockSnapshotsRequest{{{id_, base_}}, 1h}, 2s);
    EXPECT_TRUE(is_locked(load_map().find_volume(id_)->snapshots.records.at(0), Duration{}));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      get_image(index) = images[(index + 1) % kReplicaCount];
    }
    co_await start_servers(members);
    database.set_conditions({});
    co_await sleep_for(kStartTime);
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    const DiskRecord& disk = *state.find_disk(state.find_entry({id_, 0})->current[0]);
    EVAC_CO_TRY(
        co_await connections.get_client(disk.address).call(AcceptSalvageRequest{{disk.id}}));
    EVAC_CO_TRY(co_await expect_value("scans", GetParam() ? 1 : 2, 1));
    co_return co_await expect_value("scans/first", GetParam() ? -1 : 2, 1);
  });
}

TEST_F(SnapshotLossTest, SalvageThatIsAcceptedAfterARebuildDoesTheSame) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await create_trimmed_snapshot());
    const std::vector<Machine*> members = stop_members({id_, 0});
    erase_journals(members);
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    const size_t lost_count = load_map().get_unconfirmed_extents().size();
    EVAC_CO_TRY(co_await accept_salvage(members));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_failed_trimmed_extents(lost_count);
  });
}

TEST_F(SnapshotLossTest, SalvageThatIsAcceptedWhileTheMapLacksTheVolumeDoesTheSame) {
  run_operator([&]() -> Task<Result<void>> {
    constexpr uint32_t kSmallExtentCount = 3;
    id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, kSmallExtentCount)).id;
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "first", base_}, 2min));
    const std::vector<Machine*> members = stop_members({id_, 0});
    std::vector<Machine*> absent_servers;
    for (uint32_t index = 1; index < kSmallExtentCount; ++index) {
      for (Machine* server : list_members({id_, index})) {
        if (!server->is_running()) continue;
        server->stop_process(StopKind::kill);
        absent_servers.push_back(server);
      }
    }
    erase_journals(members);
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent_servers)));
    co_await sleep_for(2 * kStartTime);
    EXPECT_EQ(load_map().find_volume(id_), nullptr);
    EVAC_CO_TRY(co_await accept_salvage(members));
    co_await start_servers(absent_servers);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_TRUE(load_map().get_unconfirmed_extents().empty());
    EXPECT_EQ(EVAC_CO_TRY(co_await count_values("scans/first", 1)), (ValueCounts{{-1, 1}}));
    co_return co_await expect_value("scans", 1, kSmallExtentCount);
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_loss_test
