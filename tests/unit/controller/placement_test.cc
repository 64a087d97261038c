#include "controller/moves/placement.h"

#include "controller/moves/extent_condition.h"
#include "support/fleet_fixture.h"

namespace evac {
namespace {

constexpr PlacementRequest kPlannedMove{kMiB, SpaceClass::planned_move, 0};
constexpr PlacementRequest kRepair{kMiB, SpaceClass::repair};

class PlacementTest : public FleetFixture {
 protected:
  ReplicaSet choose_write_set(const PlacementRequest& request) const {
    return Placement(fleet, get_map()).choose_write_set(entry, request);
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
    EXPECT_EQ(placement.count_racks(*disks), 3U);
    for (const DiskId disk : *disks) ++counts[disk];
  }
  for (const auto& [disk, count] : counts) EXPECT_NEAR(count, 100, 5);
}

TEST_F(PlacementTest, PlannedMoveTakesNoFlaggedFullOrSameRackDisk) {
  add_disks(5);
  add_disk(6, 2);
  flag_disk(1);
  flag_disk(4);
  set_used_bytes(5, 80 * kMiB);
  EXPECT_EQ(choose_write_set(kPlannedMove), entry.current);

  set_used_bytes(5, 79 * kMiB);
  EXPECT_EQ(choose_write_set(kPlannedMove), make_set(2, 3, 5));
  fleet.get_disk(DiskId{5}).reserved_bytes = kMiB;
  EXPECT_EQ(choose_write_set(kPlannedMove), entry.current);
}

TEST_F(PlacementTest, PrefersTargetWithFewerCopiesInProgressThenLowerFill) {
  add_disks(5);
  flag_disk(1);
  set_used_bytes(4, 40 * kMiB);
  EXPECT_EQ(choose_write_set(kPlannedMove), make_set(2, 3, 5));
  fleet.get_disk(DiskId{5}).copy_count = 1;
  EXPECT_EQ(choose_write_set(kPlannedMove), make_set(2, 3, 4));
}

TEST_F(PlacementTest, ExposedExtentKeepsOneFlaggedCopy) {
  add_disks(6);
  for (const uint32_t number : {1, 2, 3}) flag_disk(number);
  const ReplicaSet disks = choose_write_set({kMiB, SpaceClass::planned_move, 1});
  EXPECT_EQ(std::ranges::count_if(disks, [](DiskId disk) { return disk <= DiskId{3}; }), 1);
}

TEST_F(PlacementTest, RepairAcceptsReserveThenFlaggedDiskThenSharedRackButNoSharedServer) {
  add_disks(5);
  add_disk(6, 2);
  add_disk(3, 3);
  set_presence(1, DiskPresence::failed);
  set_used_bytes(4, 90 * kMiB);
  flag_disk(5);
  for (const uint32_t expected : {4, 5, 6}) {
    EXPECT_EQ(choose_write_set(kRepair), make_set(2, 3, expected));
    set_presence(expected, DiskPresence::failed);
  }
  EXPECT_EQ(choose_write_set(kRepair), entry.current);
}

TEST_F(PlacementTest, UrgencyRisesWithEachFlaggedCopyAndIsHighestForLostOnes) {
  add_disks(3);
  EXPECT_EQ(classify_entry(), std::nullopt);
  Urgency previous = Urgency::rebalance;
  const auto expect_higher_urgency = [&] {
    const Urgency urgency = classify_entry().value_or(Urgency::rebalance);
    EXPECT_LT(urgency, std::exchange(previous, urgency));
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
  EXPECT_EQ(classify_entry(), Urgency::repair);
}

}  // namespace
}  // namespace evac
