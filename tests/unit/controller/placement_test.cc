#include "controller/moves/placement.h"

#include "controller/moves/extent_condition.h"
#include "support/fleet_fixture.h"

namespace evac::placement_test {
namespace {

constexpr PlacementRequest kRepair{kMiB, SpaceClass::repair};

class PlacementTest : public FleetFixture {
 protected:
  ReplicaSet choose_write_set(const PlacementRequest& request) const {
    return Placement(fleet, get_map()).choose_write_set(entry, request);
  }

  ReplicaSet choose_drain_set() const {
    return Placement(fleet, get_map()).choose_drain_set(entry, kMiB);
  }

  std::optional<MoveKind> find_move_kind() const {
    return classify_entry().transform([](const Urgency& urgency) { return urgency.kind; });
  }

  size_t count_firmware(const ReplicaSet& disks, const std::string& firmware) const {
    return std::ranges::count_if(
        disks, [&](DiskId disk) { return fleet.get_disk(disk).record.firmware == firmware; });
  }

  std::optional<Urgency> classify_entry() const {
    return classify_extent(fleet, get_map(), {kVolume, 0}, entry);
  }

  ExtentEntry entry{Epoch::first, make_set(1, 2, 3)};
};

TEST_F(PlacementTest, SpreadsNewExtentsEvenlyOverDistinctRacks) {
  for (int server = 0; server < 12; ++server) add_disk(server, server % 4);
  Placement placement(fleet, get_map());
  std::map<DiskId, int> counts;
  for (int index = 0; index < 400; ++index) {
    const Result<ReplicaSet> disks = placement.place_new_extent();
    ASSERT_TRUE(disks);
    EXPECT_EQ(placement.count_violations(*disks), Violations());
    for (const DiskId disk : *disks) ++counts[disk];
  }
  for (const auto& [disk, count] : counts) EXPECT_NEAR(count, 100, 5);
}

TEST_F(PlacementTest, OfflineMemberBesideFullOneGetsNoGracePeriod) {
  add_disks(6);
  set_presence(1, DiskPresence::offline);
  entry = entry.start_transition(make_set(2, 3, 4));
  EXPECT_EQ(find_move_kind(), std::nullopt);
  entry = entry.start_transition(make_set(3, 4, 5), DiskId{2});
  EXPECT_EQ(find_move_kind(), MoveKind::repair);
}

TEST_F(PlacementTest, PlannedMoveTakesNoFlaggedFullOrSameRackDisk) {
  add_disks(5);
  add_disk(6, 2);
  flag_disk(1);
  flag_disk(4);
  set_used_bytes(5, 80 * kMiB);
  EXPECT_EQ(choose_drain_set(), entry.current);

  set_used_bytes(5, 79 * kMiB);
  EXPECT_EQ(choose_drain_set(), make_set(2, 3, 5));
  fleet.get_ledger().reserve_until_reported(DiskId{5}, kMiB);
  EXPECT_EQ(choose_drain_set(), entry.current);
}

TEST_F(PlacementTest, OpenDrainThatASnapshotWaitsForHasThePriorityOfARepair) {
  add_disks(5);
  flag_disk(1);
  entry = entry.start_transition(make_set(2, 3, 4));
  VolumeRecord volume = *get_map().find_volume(kVolume);
  volume.snapshots.creation.emplace();
  set_volume(volume);
  EXPECT_EQ(classify_entry().value_or(Urgency()).priority, IoPriority::evacuation);
  volume.generation = Generation{5};
  set_volume(volume);
  EXPECT_EQ(classify_entry().value_or(Urgency()).priority, IoPriority::repair);
  EXPECT_EQ(find_move_kind(), MoveKind::drain);
}

TEST_F(PlacementTest, PrefersTargetWithFewerCopiesInProgressThenLowerFill) {
  add_disks(5);
  flag_disk(1);
  set_used_bytes(4, 40 * kMiB);
  int emptier_count = 0;
  for (int index = 0; index < 1000; ++index)
    emptier_count += choose_drain_set() == make_set(2, 3, 5) ? 1 : 0;
  EXPECT_NEAR(emptier_count, 750, 60);
  const MoveLedger::Reservation copy(fleet.get_ledger(), DiskId{2}, DiskId{5}, kMiB);
  EXPECT_EQ(choose_drain_set(), make_set(2, 3, 4));
}

TEST_F(PlacementTest, AtRiskExtentKeepsOneFlaggedCopy) {
  add_disks(6);
  for (const uint32_t number : {1, 2, 3}) flag_disk(number);
  const ReplicaSet disks = choose_drain_set();
  EXPECT_EQ(std::ranges::count_if(disks, [](DiskId disk) { return disk <= DiskId{3}; }), 1);
}

TEST_F(PlacementTest, RepairAcceptsReserveThenFlaggedDiskThenSharedRackThenDrainedDisk) {
  add_disks(5);
  add_disk(6, 2);
  add_disk(3, 3);
  set_presence(1, DiskPresence::failed);
  set_used_bytes(4, 90 * kMiB);
  add_extents(make_set(2, 3, 5));
  add_disks(1);
  for (const uint32_t number : {5, 8}) flag_disk(number);
  for (const uint32_t expected : {4, 5, 6, 8}) {
    EXPECT_EQ(choose_write_set(kRepair), make_set(2, 3, expected));
    set_presence(expected, DiskPresence::failed);
  }
  EXPECT_EQ(choose_write_set(kRepair), entry.current);
}

TEST_F(PlacementTest, CopyFromAnEvictedMemberPrecedesDrainsOnlyIfThatMemberFails) {
  add_disks(4);
  entry = entry.start_transition(make_set(2, 3, 4), DiskId{1});
  const auto get_priority = [&] { return classify_entry().value_or(Urgency()).priority; };
  EXPECT_EQ(get_priority(), IoPriority::evacuation);

  set_settings({.is_evacuation_paused = true});
  EXPECT_EQ(get_priority(), IoPriority::repair);
  set_settings({});

  set_used_bytes(1, 87 * kMiB);
  EXPECT_EQ(get_priority(), IoPriority::repair);
  set_used_bytes(1, 0);

  fleet.get_disk(DiskId{1}).report.statistics.faults.write_errors = 1;
  EXPECT_EQ(get_priority(), IoPriority::repair);
}

TEST_F(PlacementTest, FullMembersAreNotAllReplacedInOneRack) {
  add_disks(3);
  for (const int server : {4, 5, 6}) add_disk(server, 4);
  for (const uint32_t number : {1, 2, 3}) set_used_bytes(number, 87 * kMiB);
  entry.evicted.assign(entry.current.begin(), entry.current.end());
  for (const SpaceClass space_class : {SpaceClass::client, SpaceClass::repair}) {
    EXPECT_NE(choose_write_set({kMiB, space_class, DiskId{1}}), make_set(4, 5, 6));
  }
  const auto reserved = Placement(fleet, get_map()).place_new_extent({.reserved_bytes = kMiB});
  ASSERT_FALSE(reserved);
  EXPECT_EQ(reserved.error().code, ErrorCode::no_space);

  add_disk(7, 5);
  const ReplicaSet disks = choose_write_set({kMiB, SpaceClass::client, DiskId{1}});
  EXPECT_GE(disks.front(), DiskId{4});
  EXPECT_EQ(disks.back(), DiskId{7});
}

TEST_F(PlacementTest, OutageMovesWritesIntoOneRackOnlyIfThereIsNoThird) {
  for (const int server : {1, 2}) add_disk(server, 1);
  add_disk(3, 2);
  add_disk(4, 1);
  add_disk(5, 3);
  for (const uint32_t number : {3, 5}) set_presence(number, DiskPresence::offline);
  EXPECT_EQ(choose_write_set(kRepair), entry.current);
  EXPECT_FALSE(Placement(fleet, get_map()).place_new_extent());

  set_presence(5, DiskPresence::failed);
  EXPECT_EQ(choose_write_set(kRepair), make_set(1, 2, 4));
  EXPECT_TRUE(Placement(fleet, get_map()).place_new_extent());
}

TEST_F(PlacementTest, FullDiskKeepsTheOnlyCopyInTheSecondOfTwoRacks) {
  for (const int server : {1, 2}) add_disk(server, 1);
  entry.evicted = {add_disk(3, 2)};
  add_disk(4, 1);
  set_used_bytes(3, 87 * kMiB);
  for (const SpaceClass space_class : {SpaceClass::client, SpaceClass::repair}) {
    EXPECT_EQ(choose_write_set({kMiB, space_class, DiskId{3}}), entry.current);
  }
}

TEST_F(PlacementTest, ExtentThatIsInOneRackAlreadyIsRepairedThere) {
  for (const int server : {1, 2, 3, 4}) add_disk(server, 1);
  add_disks(2);
  for (const uint32_t number : {5, 6}) set_presence(number, DiskPresence::offline);
  set_presence(1, DiskPresence::failed);
  EXPECT_EQ(choose_write_set(kRepair), make_set(2, 3, 4));
}

TEST_F(PlacementTest, UrgencyRisesWithEachFlaggedCopyAndIsHighestForLostOnes) {
  add_disks(3);
  EXPECT_EQ(classify_entry(), std::nullopt);
  uint8_t previous = Urgency().rank;
  const auto expect_higher_urgency = [&] {
    const uint8_t rank = classify_entry().value_or(Urgency()).rank;
    EXPECT_LT(rank, std::exchange(previous, rank));
  };
  for (const uint32_t number : {1, 2, 3}) {
    flag_disk(number);
    expect_higher_urgency();
  }
  for (const uint32_t number : {1, 2}) {
    set_presence(number, DiskPresence::failed);
    expect_higher_urgency();
  }
}

TEST_F(PlacementTest, UnverifiedPeerCancelsGracePeriodUnlessItsServerHasJustStarted) {
  add_disks(3);
  set_presence(1, DiskPresence::offline);
  fleet.get_disk(DiskId{2}).report.degraded_extent_count = UINT32_MAX;
  EXPECT_EQ(classify_entry(), std::nullopt);
  advance_time(3s);
  EXPECT_EQ(find_move_kind(), MoveKind::early_repair);
}

TEST_F(PlacementTest, VerificationTimeStartsWhenThePeerIsOfflineAndWithEachVerifiedReplica) {
  add_disks(3);
  const FleetDisk& disk = fleet.get_disk(DiskId{2});
  const auto report_unverified = [&](uint32_t extent_count) {
    DiskReport report = disk.report;
    report.degraded_extent_count = extent_count;
    fleet.record_heartbeat({.shard_instance = disk.record.shard_instance, .disks = {report}},
                           auto(disk.session->peer));
  };
  change_disk(2, [](DiskRecord& record) { record.shard_instance = get_random().draw_uuid(); });
  fleet.get_disk(DiskId{2}).report.disk = DiskId{2};
  fleet.get_disk(DiskId{2}).session->peer = fleet.get_disk(DiskId{3}).session->peer;
  report_unverified(1000);
  advance_time(5s);
  set_presence(1, DiskPresence::offline);
  for (const uint32_t extent_count : {900, 800, 800}) {
    EXPECT_EQ(classify_entry(), std::nullopt);
    advance_time(2s);
    report_unverified(extent_count);
  }
  advance_time(1s);
  EXPECT_EQ(find_move_kind(), MoveKind::early_repair);
}

TEST_F(PlacementTest, PausedDrainStaysPausedWhileItsServerRestarts) {
  add_disks(4);
  flag_disk(1);
  set_presence(1, DiskPresence::offline);
  EXPECT_EQ(find_move_kind(), MoveKind::drain);
  set_settings({.is_evacuation_paused = true});
  EXPECT_EQ(find_move_kind(), std::nullopt);
}

TEST_F(PlacementTest, DrainDropsTargetOfInterruptedMoveThatWouldCostARack) {
  add_disks(3);
  add_disk(4, 2);
  add_disk(5, 1);
  entry = entry.start_transition(make_set(1, 3, 4));
  flag_disk(1);
  EXPECT_EQ(choose_drain_set(), make_set(2, 3, 5));
}

TEST_F(PlacementTest, RestoresSharedRackOnceAnotherRackHasRoom) {
  add_disks(2);
  add_disk(3, 2);
  add_disk(4, 4);
  EXPECT_EQ(find_move_kind(), MoveKind::rack_restoration);
  const Placement placement(fleet, get_map());
  set_used_bytes(4, 80 * kMiB);
  EXPECT_EQ(placement.improve_write_set(entry, Constraint::shared_rack, kMiB), entry.current);
  set_used_bytes(4, 79 * kMiB);
  set_used_bytes(2, kMiB);
  EXPECT_EQ(placement.improve_write_set(entry, Constraint::shared_rack, kMiB), make_set(1, 3, 4));
}

TEST_F(PlacementTest, NewPurchaseTakesOneCopyAndAtMostTwiceItsShare) {
  for (const char* firmware : {"A", "B", "C", "D"}) add_disks(6, firmware);
  for (uint32_t number = 1; number <= 24; ++number) set_used_bytes(number, 60 * kMiB);
  add_disks(3, "new");
  size_t new_copy_count = 0;
  for (int volume = 0; volume < 30; ++volume) {
    Placement placement(fleet, get_map());
    for (int index = 0; index < 30; ++index) {
      const size_t count = count_firmware(*placement.place_new_extent(), "new");
      EXPECT_LE(count, 1U);
      new_copy_count += count;
    }
  }
  EXPECT_GT(new_copy_count, 300U);
  EXPECT_LE(new_copy_count, 600U);
}

TEST_F(PlacementTest, ModelLimitPrecedesBatchLimit) {
  for (const char* firmware : {"A", "B", "C"}) add_disks(1, firmware, "first");
  add_disks(3, "D", "second");
  add_disks(3, "E", "third");
  Placement placement(fleet, get_map());
  for (int index = 0; index < 100; ++index) {
    const ReplicaSet disks = *placement.place_new_extent();
    EXPECT_EQ(count_firmware(disks, "D"), 1U);
    EXPECT_EQ(count_firmware(disks, "E"), 1U);
  }
}

TEST_F(PlacementTest, BatchLimitYieldsToSpace) {
  for (const char* firmware : {"A", "B", "C", "A", "B", "C"}) add_disks(1, firmware);
  flag_disk(1);
  EXPECT_EQ(choose_drain_set(), make_set(2, 3, 4));
  for (const uint32_t number : {4, 5}) set_used_bytes(number, 80 * kMiB);
  EXPECT_EQ(choose_drain_set(), make_set(2, 3, 6));
}

TEST_F(PlacementTest, AvoidsSuspectBatchUnlessTheOtherDisksAreTooFew) {
  add_disks(24, "suspect");
  add_disks(1, "other");
  for (const uint32_t number : {1, 4, 5, 6}) flag_disk(number);
  const auto count_other_targets = [&] {
    size_t count = 0;
    for (int index = 0; index < 100; ++index) count += count_firmware(choose_drain_set(), "other");
    return count;
  };
  EXPECT_LT(count_other_targets(), 20U);
  add_disks(11, "other");
  EXPECT_EQ(count_other_targets(), 100U);
}

TEST_F(PlacementTest, SuspectBatchRaisesUrgency) {
  add_disks(6, "suspect");
  add_disks(6, "other");
  change_disk(1, [](DiskRecord& record) { record.is_slow = true; });
  EXPECT_EQ(find_move_kind(), std::nullopt);
  for (const uint32_t number : {4, 5, 6}) flag_disk(number);
  EXPECT_EQ(find_move_kind(), MoveKind::early_repair);
  EXPECT_EQ(classify_entry()->priority, IoPriority::critical);

  change_disk(1, [](DiskRecord& record) { record.is_slow = false; });
  const Urgency precaution = *classify_entry();
  EXPECT_EQ(precaution.kind, MoveKind::precaution);
  entry.current = make_set(4, 7, 8);
  set_presence(4, DiskPresence::failed);
  EXPECT_EQ(classify_entry()->priority, IoPriority::repair);
  EXPECT_LT(precaution.rank, classify_entry()->rank);
}

}  // namespace
}  // namespace evac::placement_test
