#include "controller/fleet/capacity_forecast.h"
#include "controller/moves/extent_condition.h"
#include "controller/moves/rebalance_selector.h"
#include "controller/moves/shortfall.h"
#include "controller/moves/volume_placement.h"
#include "support/fleet_fixture.h"

namespace evac::disk_class_test {
namespace {

/// Disks 1 to 4 are hard disks, in the servers and racks 1 to 4.
class DiskClassTest : public FleetFixture {
 protected:
  DiskClassTest() { add_disks(4); }

  Placement make_placement() const { return {fleet, get_map(), kVolume}; }

  uint64_t count_misplaced() const {
    return fleet.get_census().count_misplaced(*get_map().find_volume(kVolume));
  }

  RebalanceSelector selector{fleet, get_map()};
};

TEST_F(DiskClassTest, DefaultIsTheFirstKindOnThreeServers) {
  add_ssds(2);
  EXPECT_FALSE(check_disk_class(fleet.get_domains(), DiskKind::ssd));
  add_ssds(3);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), DiskKind::hdd);
  set_presence(1, DiskPresence::offline);
  set_presence(2, DiskPresence::failed);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), DiskKind::hdd);
  set_presence(1, DiskPresence::failed);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), DiskKind::ssd);
  set_presence(9, DiskPresence::failed);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), std::nullopt);
}

TEST_F(DiskClassTest, NewExtentNeverLeavesItsClassInSampledFleet) {
  add_disks(600);
  add_ssds(3);
  set_disk_class(DiskKind::ssd);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(make_placement().place_new_extent(), make_set(605, 606, 607));
  }
  set_presence(605, DiskPresence::offline);
  EXPECT_FALSE(make_placement().place_new_extent());
  EXPECT_TRUE(make_placement().place_new_extent({.is_repair = true}));
}

TEST_F(DiskClassTest, OnlyRepairWithoutAnotherTargetLeavesTheClass) {
  add_ssds(4);
  set_disk_class(DiskKind::ssd);
  const ExtentEntry entry{Epoch::first, make_set(5, 6, 7)};
  flag_disk(5);
  const auto choose_set = [&](SpaceClass space_class) {
    return make_placement().choose_write_set(entry, {kMiB, space_class, DiskId{5}});
  };
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(make_placement().choose_drain_set(entry, kMiB), make_set(6, 7, 8));
    EXPECT_EQ(choose_set(SpaceClass::repair), make_set(6, 7, 8));
  }
  set_used_bytes(8, 90 * kMiB);
  EXPECT_EQ(make_placement().choose_drain_set(entry, kMiB), entry.current);
  EXPECT_EQ(choose_set(SpaceClass::client), entry.current);
  EXPECT_EQ(choose_set(SpaceClass::repair), make_set(6, 7, 8));
  set_used_bytes(8, 93 * kMiB);
  EXPECT_LE(choose_set(SpaceClass::repair)[0], DiskId{4});
}

TEST_F(DiskClassTest, LevelingMovesNothingToTheOtherKind) {
  add_ssds(4);
  add_extents(make_set(1, 2, 3), 60);
  advance_time(RebalanceSelector::kSettlingTime);
  const auto proposals = selector.select_moves();
  ASSERT_FALSE(proposals.empty());
  for (const auto& proposal : proposals) EXPECT_EQ(proposal.target, DiskId{4});
  EXPECT_TRUE(selector.select_class_moves().empty());
}

TEST_F(DiskClassTest, MakesRoomOnlyWithinTheClass) {
  add_ssds(4);
  set_disk_class(DiskKind::hdd);
  add_extents(make_set(1, 2, 3), 82);
  set_used_bytes(4, 50 * kMiB);
  const auto proposals = selector.select_room_moves();
  ASSERT_FALSE(proposals.empty());
  for (const auto& proposal : proposals) EXPECT_EQ(proposal.target, DiskId{4});
}

TEST_F(DiskClassTest, CountsAndSelectsTheExtentsOutsideTheClass) {
  add_ssds(3);
  add_extents(make_set(1, 2, 3), 2);
  add_extents(make_set(1, 6, 7));
  add_extents(make_set(5, 6, 7), 4);
  EXPECT_EQ(count_misplaced(), 0U);
  set_disk_class(DiskKind::hdd);
  EXPECT_EQ(count_misplaced(), 5U);
  set_disk_class(DiskKind::ssd);
  EXPECT_EQ(count_misplaced(), 3U);
  EXPECT_EQ(selector.select_class_moves().size(), 3U);
  change_disk(1, [](DiskRecord& record) { record.kind = DiskKind::ssd; });
  EXPECT_EQ(count_misplaced(), 2U);
}

TEST_F(DiskClassTest, ClassInTwoRacksTakesItsExtentsAndKeepsThem) {
  add_ssds(3);
  change_disk(7, [](DiskRecord& record) { record.rack = "rack-1"; });
  set_disk_class(DiskKind::ssd);
  ExtentEntry entry{Epoch::first, make_set(2, 3, 4)};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    entry.current = make_placement().choose_rebalanced_set(entry, kMiB);
  }
  EXPECT_EQ(entry.current, make_set(5, 6, 7));
  add_extents(entry.current);
  EXPECT_EQ(find_misplacement(fleet, get_map(), entry), std::nullopt);
  EXPECT_EQ(fleet.get_census().count_missing_racks(fleet.get_domains()), 0U);
  EXPECT_FALSE(fleet.get_domains().has_three_racks_per_class());
}

TEST_F(DiskClassTest, DrainEntersClassInTwoRacks) {
  add_ssds(3);
  change_disk(7, [](DiskRecord& record) { record.rack = "rack-1"; });
  set_disk_class(DiskKind::ssd);
  for (const uint32_t number : {1, 2, 3, 4}) flag_disk(number);
  ExtentEntry entry{Epoch::first, make_set(2, 3, 4)};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    entry.current = make_placement().choose_drain_set(entry, kMiB);
  }
  EXPECT_EQ(entry.current, make_set(5, 6, 7));
}

TEST_F(DiskClassTest, NewVolumeAvoidsAKindWhoseDisksAreFlagged) {
  for (const uint32_t number : {1, 2}) flag_disk(number);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), DiskKind::hdd);
  add_ssds(3);
  EXPECT_EQ(choose_default_class(fleet.get_domains()), DiskKind::ssd);
  EXPECT_TRUE(check_disk_class(fleet.get_domains(), DiskKind::hdd));
  for (const uint32_t number : {3, 4}) flag_disk(number);
  EXPECT_FALSE(check_disk_class(fleet.get_domains(), DiskKind::hdd));
}

TEST_F(DiskClassTest, OnlyVolumeInTheTrashLeavesAClassThatIsRetired) {
  add_ssds(4);
  set_disk_class(DiskKind::hdd);
  VolumeRecord volume = *get_map().find_volume(kVolume);
  const ExtentEntry entry{Epoch::first, make_set(1, 2, 3)};
  const auto choose_drain_set = [&](VolumeState state) {
    volume.state = state;
    set_volume(volume);
    return make_placement().choose_drain_set(entry, kMiB);
  };
  flag_disk(1);
  EXPECT_EQ(choose_drain_set(VolumeState::trashed), make_set(2, 3, 4));
  flag_disk(4);
  EXPECT_EQ(choose_drain_set(VolumeState::trashed), entry.current);
  for (const uint32_t number : {2, 3}) flag_disk(number);
  EXPECT_EQ(choose_drain_set(VolumeState::ready), entry.current);
  EXPECT_GT(choose_drain_set(VolumeState::trashed).back(), DiskId{4});
}

TEST_F(DiskClassTest, SelectsExtentsWhoseExtentSizeExceedsTheRoomOfTheClass) {
  add_ssds(3);
  add_extents(make_set(1, 2, 3), 2);
  set_disk_class(DiskKind::ssd);
  for (const uint32_t number : {5, 6, 7}) set_used_bytes(number, 80 * kMiB - kBlockSize);
  EXPECT_EQ(selector.select_class_moves().size(), 2U);
  for (const uint32_t number : {5, 6, 7}) set_used_bytes(number, 80 * kMiB);
  EXPECT_TRUE(selector.select_class_moves().empty());
}

TEST_F(DiskClassTest, DegradedExtentStopsNoOtherExtentOfItsDisks) {
  add_ssds(3);
  add_extents(make_set(1, 2, 3), 2);
  set_disk_class(DiskKind::ssd);
  DiskReport& report = fleet.get_disk(DiskId{1}).report;
  report.degraded_extent_count = 1;
  report.degraded_extents = {{kVolume, 0}};
  const auto proposals = selector.select_class_moves();
  ASSERT_EQ(proposals.size(), 1U);
  EXPECT_EQ(proposals[0].extent.index, 1U);
}

TEST_F(DiskClassTest, SharesOfBatchesAndCapacityCountOneKind) {
  add_disks(20);
  add_ssds(3);
  add_extents(make_set(25, 26, 27), 10);
  EXPECT_EQ(fleet.get_census().count_over_limit(fleet.get_domains()), 0U);
  const CapacityStatus capacity = compute_kind_capacity(fleet, get_map(), DiskKind::ssd);
  EXPECT_EQ(capacity.stored_bytes, 10 * kMiB);
  EXPECT_EQ(capacity.limit_bytes, 87 * kMiB);
  EXPECT_EQ(compute_kind_capacity(fleet, get_map(), DiskKind::hdd).stored_bytes, 0U);

  Shortfall shortfall(fleet);
  shortfall.add_copy(DiskId{25}, kMiB);
  EXPECT_EQ(shortfall.list_racks().at(0).disk_class, DiskKind::ssd);
}

TEST_F(DiskClassTest, ShortfallNamesTheClassOfTheVolume) {
  add_ssds(3);
  Shortfall shortfall(fleet);
  shortfall.add_copy(DiskId{1}, kMiB, DiskKind::ssd);
  EXPECT_EQ(shortfall.list_racks().at(0).disk_class, DiskKind::ssd);
}

}  // namespace
}  // namespace evac::disk_class_test
