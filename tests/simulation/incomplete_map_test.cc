#include <gmock/gmock.h>

#include "base/checksum.h"
#include "client/changed_ranges.h"
#include "controller/recovery/extent_evidence.h"
#include "protocol/loss_messages.h"
#include "protocol/snapshot_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/map_recovery_fixture.h"
#include "support/journal_damage.h"

namespace evac::simulation::incomplete_map_test {
namespace {

/// The map is rebuilt without disks that hold the first extent of the volume "scans".
class IncompleteMapTest : public MapRecoveryTest {
 protected:
  Task<Result<void>> create_volume(size_t extent_count) {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, extent_count)).id;
    members_ = list_members({volume_id_, 0});
    co_await sleep_for(2s);
    co_return {};
  }

  /// Returns the number of extents whose loss was accepted.
  Task<Result<uint64_t>> accept_loss_of_members() {
    EVAC_CO_TRY(co_await create_volume(kExtentCount));
    const auto report = EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members_)));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members_));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    co_return report.incomplete_volumes.at(0).extent_count;
  }

  Task<Result<void>> rebuild_with_salvaged_members() {
    stop_running_servers();
    for (DiskSlot& slot : cluster.get_slots()) {
      if (std::ranges::count(members_, &cluster.get_servers()[slot.server_index]) > 0) {
        erase_journal(*slot.image);
      }
    }
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return {};
  }

  Task<Result<void>> accept_salvage() {
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    for (const Machine* server : members_) {
      const DiskRecord& disk = *state.list_server_disks(server->get_host()).back();
      AcceptSalvageRequest request;
      request.header.disk = disk.id;
      EVAC_CO_TRY(co_await connections.get_client(disk.address).call(request));
    }
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return {};
  }

  /// Sets `field` of a volume of one block while one member is offline, and rebuilds the map
  /// without the other two.
  Task<Result<void>> check_missed_change(uint64_t VolumeRecord::* field, uint64_t value) {
    VolumeRecord volume = EVAC_CO_TRY(co_await call_controller(
        CreateVolumeRequest{"scans", kBlockSize, false, get_random().draw_uuid()}));
    co_await sleep_for(2s);
    const std::vector<Machine*> members = list_members({volume.id, 0});
    members[0]->stop_process(StopKind::kill);
    volume.*field = value;
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(volume.id), volume)));
    const std::vector<Machine*> absent = {members[1], members[2]};
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    EXPECT_NE(load_map().find_volume(volume.id)->*field, value);
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().find_volume(volume.id)->*field, value);
    co_return co_await wait_until_healthy();
  }

  /// Fills a block with 2 on the disks of `servers` alone.
  Task<Result<void>> write_replicas(std::vector<Machine*> servers, ExtentId extent,
                                    uint32_t block_index) {
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    const Generation generation = state.find_volume(extent.volume)->generation;
    const Buffer data = make_block(2);
    WriteBlockRequest request{.block = {block_index,
                                        {std::to_underlying(generation), 1000},
                                        compute_crc32c(data.get_span()),
                                        data}};
    for (const Machine* server : servers) {
      const DiskRecord& disk = *state.list_server_disks(server->get_host()).back();
      request.header = {disk.id, extent, state.find_entry(extent)->epoch, database.get_revision(),
                        generation};
      EVAC_CO_TRY(co_await connections.get_client(disk.address).call(request));
    }
    co_return {};
  }

  /// Returns the servers that the rebuild has missed, which alone hold the second extent.
  Task<Result<std::vector<Machine*>>> rebuild_without_growth() {
    EVAC_CO_TRY(co_await create_volume(1));
    std::vector<Machine*> holders = list_other_servers(members_);
    for (Machine* server : members_) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await force_growth(volume_id_, 2 * kExtentSize));
    EVAC_CO_TRY(co_await write_replicas(holders, {volume_id_, 1}, 0));
    EVAC_CO_TRY(co_await rebuild_from(members_));
    co_return holders;
  }

  Task<void> expect_refusal(GrowVolumeRequest growth) {
    const auto result = co_await call_controller(growth);
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("'scans' cannot grow"));
    EXPECT_EQ(load_map().get_extent_count(volume_id_), 1U);
  }

  Task<Result<void>> set_unreconciled(std::vector<Machine*> servers, bool is_unreconciled) {
    for (const Machine* server : servers) {
      DiskRecord disk = *load_map().list_server_disks(server->get_host()).back();
      disk.is_unreconciled = is_unreconciled;
      EVAC_CO_TRY(co_await commit_change(encode_record(make_disk_key(disk.id), disk)));
    }
    co_return {};
  }

  /// The controller accepts the growth only if the map does not list `holders` as missed.
  Task<Result<void>> repeat_growth(std::vector<Machine*> holders) {
    EVAC_CO_TRY(co_await set_unreconciled(holders, false));
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{volume_id_, 2 * kExtentSize}));
    co_return co_await set_unreconciled(holders, true);
  }

  /// Writes and trims block 1 of a repeated growth, and starts the servers of the missed one.
  Task<Result<void>> diverge_second_extent() {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_growth());
    EVAC_CO_TRY(co_await repeat_growth(holders));
    {
      const auto client = create_client();
      const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
      EVAC_CO_TRY(co_await volume->write(kExtentSize + kBlockSize, make_block(3)));
      EVAC_CO_TRY(co_await volume->write_zeroes(kExtentSize + kBlockSize, kBlockSize));
    }
    EVAC_CO_TRY(co_await fill_volume("scans", 1, 1));
    co_await sleep_for(30s);
    co_await start_servers(holders);
    co_return {};
  }

  /// Returns the servers that the rebuild has missed, which alone have the value 2.
  Task<Result<std::vector<Machine*>>> rebuild_without_overwrite() {
    EVAC_CO_TRY(co_await create_volume(1));
    std::vector<Machine*> outdated = members_;
    outdated.back() = list_other_servers(members_).front();
    for (Machine* server : outdated) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, outdated));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await take_snapshot("missed"));
    EVAC_CO_TRY(co_await rebuild_from(outdated));
    co_return list_other_servers(outdated);
  }

  Task<Result<CreateSnapshotRequest::Response>> take_snapshot(std::string name,
                                                              Uuid id = get_random().draw_uuid()) {
    return call_controller(CreateSnapshotRequest{"scans", std::move(name), id}, 2min);
  }

  Task<Result<void>> expect_values(ValueCounts expected) {
    const ValueCounts counts = EVAC_CO_TRY(co_await count_values("scans", 2));
    EXPECT_EQ(counts, expected);
    co_return {};
  }

  /// Leaves block 1 on the first member alone, which then fails.
  Task<Result<void>> replace_member_with_abandoned_write() {
    EVAC_CO_TRY(co_await create_volume(1));
    const std::vector<Machine*> failed = {members_[0]};
    EVAC_CO_TRY(co_await write_replicas(failed, {volume_id_, 0}, 1));
    failed[0]->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    co_return co_await change_disks(DiskAction::mark_failed, failed);
  }

  Task<Result<void>> expect_no_abandoned_write() {
    EVAC_CO_TRY(co_await wait_until_healthy());
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    const auto data = EVAC_CO_TRY(co_await volume->read(kBlockSize, 1));
    EXPECT_EQ(data[0].data()[0], std::byte{0});
    co_return co_await expect_value("scans", 1, 1);
  }

  VolumeId volume_id_ = VolumeId::none;
  std::vector<Machine*> members_;
};

class SevenServerTest : public MapRecoveryTest {
 protected:
  SevenServerTest() : MapRecoveryTest({.server_count = 7, .extent_blocks = kExtentBlocks}) {}
};

TEST_F(SevenServerTest, RebuildWaitsForThreeServersThatCanHoldAWholeVolume) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(2s);
    stop_members({id, 0});
    replace_map();
    const auto refusal = co_await call_controller(ReconcileMapRequest{});
    EXPECT_THAT(refusal ? "" : refusal.error().message, testing::HasSubstr("waiting for 3 disks"));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, MapIsIncompleteUntilTheMissedDisksAreRemoved) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    const auto report = EVAC_CO_TRY(co_await rebuild_from(list_other_servers(members_)));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("can lack whole volumes")));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members_));
    for (Machine* server : members_) {
      EVAC_CO_TRY(co_await expect_check("map_incomplete"));
      EVAC_CO_TRY(co_await change_disks(DiskAction::remove, {server}));
    }
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_check("map_incomplete")));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, SalvagedBlocksAreServedOnlyOnceAccepted) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(kExtentCount));
    EVAC_CO_TRY(co_await rebuild_with_salvaged_members());
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    EVAC_CO_TRY(co_await expect_check("salvaged_disk"));
    EVAC_CO_TRY(co_await accept_salvage());
    co_return co_await expect_value("scans", 1);
  });
}

TEST_F(IncompleteMapTest, SalvagedDisksKeepAVolumeThatTheRebuildMissed) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    EVAC_CO_TRY(co_await rebuild_with_salvaged_members());
    EVAC_CO_TRY(co_await accept_salvage());
    // No disk records the layout.
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    co_return co_await expect_value(fmt::format("recovered-{}", volume_id_), 1, 1);
  });
}

TEST_F(IncompleteMapTest, AcceptedLossHasAnEventForEachExtent) {
  run_operator([&]() -> Task<Result<void>> {
    const uint64_t extent_count = EVAC_CO_TRY(co_await accept_loss_of_members());
    const MapState state = load_map();
    EXPECT_EQ(
        std::ranges::count(std::views::values(state.get_events()), "lost", &EventRecord::kind),
        static_cast<ptrdiff_t>(extent_count));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, GrowthThatOnlyAbsentDisksRecordIsTakenIn) {
  run_operator([&] { return check_missed_change(&VolumeRecord::size_bytes, 2 * kBlockSize); });
}

TEST_F(IncompleteMapTest, ReservationThatOnlyAbsentDisksRecordIsTakenIn) {
  run_operator([&] { return check_missed_change(&VolumeRecord::reserved_bytes, kBlockSize); });
}

TEST_F(IncompleteMapTest, GrowthIsRefusedUntilTheMissedDisksAreReconciled) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_growth());
    const GrowVolumeRequest growth{volume_id_, 3 * kExtentSize};
    co_await expect_refusal(growth);
    co_await start_servers(holders);
    co_await expect_refusal(growth);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await call_controller(growth));
    const ValueCounts counts = EVAC_CO_TRY(co_await count_values("scans", 2));
    EXPECT_EQ(counts, (ValueCounts{{1, 1}, {2, 1}}));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, SnapshotIsRefusedUntilTheMissedWritesAreTakenIn) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_overwrite());
    const auto refused = co_await take_snapshot("during");
    EXPECT_THAT(refused ? "" : refused.error().message, testing::HasSubstr("later writes"));
    co_await start_servers(holders);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await take_snapshot("after"));
    EVAC_CO_TRY(co_await expect_value("scans/missed", 2, 1));
    co_return co_await expect_value("scans/after", 2, 1);
  });
}

TEST_F(IncompleteMapTest, SnapshotWithoutTheMissedWritesIsASecondHistory) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_overwrite());
    EVAC_CO_TRY(co_await set_unreconciled(holders, false));
    EVAC_CO_TRY(co_await take_snapshot("during"));
    EVAC_CO_TRY(co_await set_unreconciled(holders, true));
    EVAC_CO_TRY(co_await expect_value("scans/during", 1, 1));
    co_await start_servers(holders);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().get_unconfirmed_extents().size(), 1U);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    EVAC_CO_TRY(co_await expect_value("scans", 2, 1));
    co_return co_await expect_value("scans/during", -1, 1);
  });
}

TEST_F(IncompleteMapTest, MissedGrowthIsAChangeSinceASnapshotWithoutIt) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_growth());
    EVAC_CO_TRY(co_await fill_volume("scans", 1, 1));
    const Uuid base{1, 1};
    EVAC_CO_TRY(co_await take_snapshot("during", base));
    co_await start_servers(holders);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await take_snapshot("after"));
    const auto client = create_client();
    const auto snapshot = EVAC_CO_TRY(co_await client->open_volume("scans/after"));
    const ChangedRanges changes = EVAC_CO_TRY(co_await list_changed_ranges(*snapshot, base));
    EXPECT_EQ(count_data_bytes(changes), kBlockSize);
    co_return {};
  });
}

TEST_F(IncompleteMapTest, OnlyNewVolumesGrowUntilTheMissedDisksAreRemoved) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_growth());
    const VolumeId new_id = EVAC_CO_TRY(co_await create_filled_volume("reports", 1, 1)).id;
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{new_id, 2 * kExtentSize}));
    const GrowVolumeRequest growth{volume_id_, 2 * kExtentSize};
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, holders));
    co_await expect_refusal(growth);
    EVAC_CO_TRY(co_await change_disks(DiskAction::remove, holders));
    EVAC_CO_TRY(co_await call_controller(growth));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, RepeatedGrowthDoesNotFreeTheExtentsOfTheMissedOne) {
  run_operator([&]() -> Task<Result<void>> {
    const std::vector<Machine*> holders = EVAC_CO_TRY(co_await rebuild_without_growth());
    EVAC_CO_TRY(co_await repeat_growth(holders));
    ExtentPage page = load_map().decode_page({volume_id_, 1});
    page[1] = page[1].raise_fence({});
    EVAC_CO_TRY(co_await commit_change(encode_record(make_page_key({volume_id_, 1}), page)));
    co_await start_servers(holders);
    EVAC_CO_TRY(co_await expect_check("map_recovering"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    const ValueCounts counts = EVAC_CO_TRY(co_await count_values("scans", 2));
    EXPECT_EQ(counts, (ValueCounts{{1, 1}, {2, 1}}));
    co_return {};
  });
}

TEST_F(IncompleteMapTest, DivergedHistoriesAreKeptUntilTheOperatorSelectsOne) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await diverge_second_extent());
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("two histories")));
    EVAC_CO_TRY(co_await expect_values({{-1, 1}, {1, 1}}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EVAC_CO_TRY(co_await expect_values({{-1, 1}, {1, 1}}));
    for (Machine* server : members_) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members_));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    co_await start_servers(members_);
    co_return co_await expect_values({{1, 1}, {2, 1}});
  });
}

TEST_F(IncompleteMapTest, AcceptedLossMergesDivergedHistoriesForGood) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await diverge_second_extent());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().get_unconfirmed_extents().size(), 1U);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    EVAC_CO_TRY(co_await wait_until_healthy());
    EVAC_CO_TRY(co_await fill_volume("scans", 3, 2));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_return co_await expect_value("scans", 3, 2);
  });
}

TEST_F(IncompleteMapTest, FormerMemberIsNotMergedAfterAllOthersWereReplaced) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await replace_member_with_abandoned_write());
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {members_[1], members_[2]}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(IncompleteMapTest, FormerMemberIsNotMergedWhileBothOthersAreMissing) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await replace_member_with_abandoned_write());
    const std::vector<Machine*> absent = {members_[1], members_[2]};
    const auto report = EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    EXPECT_TRUE(report.incomplete_volumes.empty());
    co_await start_servers(absent);
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(IncompleteMapTest, OutdatedCopyLeavesAMovedExtentConfirmed) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    EVAC_CO_TRY(co_await replace_member_with_abandoned_write());
    const std::vector<Machine*> absent = {members_[1], members_[2]};
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, absent));
    EVAC_CO_TRY(co_await change_disks(DiskAction::undrain, absent));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(IncompleteMapTest, TwoOutdatedCopiesAreNoSecondHistory) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    const std::vector<Machine*> failed = {members_[0], members_[1]};
    EVAC_CO_TRY(co_await write_replicas({failed[0]}, {volume_id_, 0}, 1));
    for (Machine* server : failed) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, failed));
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {members_[2]}));
    const auto report = EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("two histories")).Times(0));
    EVAC_CO_TRY(co_await expect_value("scans", 1, 1));
    for (Machine* server : failed) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_await start_servers(failed);
    co_return co_await expect_no_abandoned_write();
  });
}

/// The members have changed in format 2, whose entries do not prove that a copy is outdated.
class MigratedOutdatedCopyTest : public IncompleteMapTest {
 protected:
  MigratedOutdatedCopyTest() { database.set_entry_format(2); }

  Task<Result<ReconcileMapRequest::Response>> rebuild_after_upgrade(
      const std::vector<Machine*>& absent) {
    database.set_entry_format(kMapFormatVersion);
    return rebuild_from(list_other_servers(absent));
  }
};

TEST_F(MigratedOutdatedCopyTest, LeavesAMovedExtentUnconfirmedUntilAnotherMemberReturns) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    EVAC_CO_TRY(co_await replace_member_with_abandoned_write());
    const std::vector<Machine*> absent = {members_[1], members_[2]};
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, absent));
    EVAC_CO_TRY(co_await change_disks(DiskAction::undrain, absent));
    EVAC_CO_TRY(co_await rebuild_after_upgrade(absent));
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(MigratedOutdatedCopyTest, TwoLeaveAnExtentUnconfirmedUntilTheyAreStopped) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    const std::vector<Machine*> failed = {members_[0], members_[1]};
    EVAC_CO_TRY(co_await write_replicas({failed[0]}, {volume_id_, 0}, 1));
    for (Machine* server : failed) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, failed));
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {members_[2]}));
    const auto report = EVAC_CO_TRY(co_await rebuild_after_upgrade({}));
    EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("two histories")).Times(1));
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    for (Machine* server : failed) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_await start_servers(failed);
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(IncompleteMapTest, FormerMemberIsNotMergedAfterMissingTwoRebuilds) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await replace_member_with_abandoned_write());
    const std::vector<Machine*> absent = {members_[0]};
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_no_abandoned_write();
  });
}

TEST_F(IncompleteMapTest, DiskThatIsRolledBackAcrossTwoRebuildsFreesItsFormerExtent) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    DiskSlot& slot = *std::ranges::find_if(cluster.get_slots(), [&](const DiskSlot& other) {
      return &cluster.get_servers()[other.server_index] == members_[0];
    });
    const MemoryDisk image = *slot.image;
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {members_[0]}));
    for (int count = 0; count < 2; ++count) {
      EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
      EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    }
    members_[0]->stop_process(StopKind::kill);
    *slot.image = image;
    co_await start_servers({members_[0]});
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_check("map_unknown_extents")));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2, 1);
  });
}

TEST_F(IncompleteMapTest, FenceThatOnlyAbsentDisksRecordIsTakenInAfterARollback) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    // This disk stays within the history of the image, so the rebuild ranks the others above it.
    Machine* outdated = list_other_servers(members_)[0];
    outdated->stop_process(StopKind::kill);
    MapDatabase::Image image = database.save_image();
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    co_await sleep_for(2s);
    members_[0]->stop_process(StopKind::kill);
    VolumeRecord expected = *load_map().find_volume(volume_id_);
    expected.fences.owners = {"other-host"};
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(volume_id_), expected)));
    co_await sleep_for(2s);
    stop_running_servers();
    replace_map(std::move(image));
    const std::vector<Machine*> absent = {members_[1], members_[2]};
    co_await start_servers(list_other_servers(absent));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EXPECT_TRUE(load_map().find_volume(volume_id_)->fences.owners.empty());
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_map().find_volume(volume_id_)->fences.owners, expected.fences.owners);
    co_return co_await wait_until_healthy();
  });
}

TEST(ExtentEvidenceTest, MajorityKeepsItsCopiesAgainstAHigherEpochOfAnotherHistory) {
  const std::vector source_ids = {DiskId{1}, DiskId{2}, DiskId{4}, DiskId{5}, DiskId{6}};
  DiskTable table;
  for (const DiskId id : source_ids) table.add_disk({.record = {.id = id}, .is_present = true});
  // A rolled-back map has moved the extent, and therefore lists the absent member as empty.
  table.get_disk(DiskId{3}).is_empty = true;
  const ExtentEntry lost_entry{Epoch{3}, {DiskId{1}, DiskId{2}, DiskId{3}}};
  const ExtentEntry rolled_back_entry{Epoch{5}, {DiskId{4}, DiskId{5}, DiskId{6}}};
  ExtentEvidence evidence;
  for (uint32_t index = 0; index < source_ids.size(); ++index) {
    evidence.add_holding(index, {{}, index < kMajority ? lost_entry : rolled_back_entry, true});
  }
  const ExtentEntry entry = evidence.resolve_entry({table, source_ids});
  EXPECT_THAT(entry.get_members(), testing::IsSupersetOf(source_ids));
}

TEST(ExtentEvidenceTest, WriteSetOfAnUnfinishedMoveKeepsItsCopiesAgainstAnotherHistory) {
  const ReplicaSet first_disks = {DiskId{1}, DiskId{2}, DiskId{4}};
  const ReplicaSet second_disks = {DiskId{3}, DiskId{5}, DiskId{6}};
  const ExtentEntry common{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}};
  std::vector<DiskId> source_ids;
  DiskTable table;
  ExtentEvidence evidence;
  for (const ExtentEntry& stored :
       {common.start_transition(first_disks), common.start_transition(second_disks).cut_over()}) {
    for (const DiskId id : stored.get_write_set()) {
      table.add_disk({.record = {.id = id}, .is_present = true, .is_witness = true});
      evidence.add_holding(static_cast<uint32_t>(source_ids.size()), {{}, stored, true});
      source_ids.push_back(id);
    }
  }
  const ExtentEntry entry = evidence.resolve_entry({table, source_ids});
  EXPECT_TRUE(entry.is_unconfirmed);
  EXPECT_THAT(entry.get_members(), testing::IsSupersetOf(source_ids));
}

TEST_F(IncompleteMapTest, RebuildKeepsALossThatWasAcceptedWithAnIntactMap) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(1));
    stop_members({volume_id_, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members_));
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{volume_id_, {0}}));
    EVAC_CO_TRY(co_await expect_value("scans", 0, 1));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EVAC_CO_TRY(co_await wait_until_healthy());
    co_return co_await expect_value("scans", 0, 1);
  });
}

/// The parameter tells whether the map is lost again before the disks return.
class AcceptedLossTest : public IncompleteMapTest, public testing::WithParamInterface<bool> {};

TEST_P(AcceptedLossTest, ReturningDisksDoNotReplaceZeros) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await accept_loss_of_members());
    EVAC_CO_TRY(co_await expect_value("scans", 0, 1));
    co_await sleep_for(kStartTime);
    if (GetParam()) replace_map();
    co_await start_servers(members_);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await wait_until_healthy());
    co_return co_await expect_value("scans", 0, 1);
  });
}

INSTANTIATE_TEST_SUITE_P(MapLoss, AcceptedLossTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::incomplete_map_test
