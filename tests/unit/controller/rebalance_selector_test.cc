#include "controller/moves/rebalance_selector.h"

#include "support/fleet_fixture.h"

namespace evac::rebalance_selector_test {
namespace {

class RebalanceSelectorTest : public FleetFixture {
 protected:
  /// Selects moves once the settling time of the added disks has passed.
  std::vector<RebalanceSelector::Proposal> select_moves() {
    advance_time(RebalanceSelector::kSettlingTime);
    return selector.select_moves();
  }

  RebalanceSelector selector{fleet, get_map()};
};

TEST_F(RebalanceSelectorTest, StartsAtWideGapAndStopsAtNarrowGap) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 19);
  EXPECT_TRUE(select_moves().empty());

  add_extents(make_set(1, 2, 3), 2);
  EXPECT_FALSE(select_moves().empty());
  set_used_bytes(4, 14 * kMiB);
  EXPECT_FALSE(select_moves().empty());
  set_used_bytes(4, 17 * kMiB);
  EXPECT_TRUE(select_moves().empty());
  set_used_bytes(4, 14 * kMiB);
  EXPECT_TRUE(select_moves().empty());
}

TEST_F(RebalanceSelectorTest, StartsAtNarrowGapIfDiskCannotHoldItsReservations) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 80);
  StoreUsage& usage = fleet.get_disk(DiskId{1}).report.usage;
  const uint64_t limit_bytes = usage.get_limit(SpaceClass::repair);
  set_used_bytes(4, limit_bytes - 15 * kMiB);
  const auto set_committed_bytes = [&](uint64_t byte_count) {
    usage.held_bytes = byte_count - usage.used_bytes;
    fleet.get_ledger().record_report(DiskId{1}, byte_count);
  };
  set_committed_bytes(limit_bytes);
  EXPECT_TRUE(select_moves().empty());
  set_committed_bytes(limit_bytes + kMiB);
  EXPECT_FALSE(select_moves().empty());
}

TEST_F(RebalanceSelectorTest, DiskThatHasJustChangedTakesPartOnlyInMakingRoom) {
  add_disks(3);
  add_extents(make_set(1, 2, 3), 80);
  EXPECT_TRUE(select_moves().empty());
  add_disks(1);
  EXPECT_TRUE(selector.select_moves().empty());
  EXPECT_TRUE(selector.select_room_moves().empty());
  set_used_bytes(2, 81 * kMiB);
  const auto proposals = selector.select_room_moves();
  ASSERT_FALSE(proposals.empty());
  for (const auto& proposal : proposals) EXPECT_EQ(proposal.source, DiskId{2});
}

TEST_F(RebalanceSelectorTest, NewLeaderContinuesToNarrowGap) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 21);
  set_used_bytes(4, 14 * kMiB);
  advance_time(RebalanceSelector::kSettlingTime);
  RebalanceSelector successor(fleet, get_map());
  EXPECT_FALSE(successor.select_moves().empty());
  set_used_bytes(4, 17 * kMiB);
  EXPECT_TRUE(successor.select_moves().empty());
  set_used_bytes(4, 14 * kMiB);
  EXPECT_TRUE(successor.select_moves().empty());
}

TEST_F(RebalanceSelectorTest, ContinuesAfterEmptiestDiskWasAbsent) {
  add_disks(5);
  add_extents(make_set(1, 2, 3), 21);
  set_used_bytes(4, 21 * kMiB);
  EXPECT_FALSE(select_moves().empty());
  set_used_bytes(5, 14 * kMiB);
  fleet.get_disk(DiskId{5}).report.degraded_extent_count = 1;
  EXPECT_TRUE(select_moves().empty());
  fleet.get_disk(DiskId{5}).report.degraded_extent_count = 0;
  EXPECT_FALSE(select_moves().empty());
}

TEST_F(RebalanceSelectorTest, KeepsRacksDistinct) {
  add_disks(3);
  const DiskId new_disk = add_disk(4, 2);
  add_extents(make_set(1, 2, 3), 50);
  const auto proposals = select_moves();
  ASSERT_FALSE(proposals.empty());
  for (const RebalanceSelector::Proposal& proposal : proposals) {
    EXPECT_EQ(std::pair(proposal.source, proposal.target), std::pair(DiskId{2}, new_disk));
  }
}

TEST_F(RebalanceSelectorTest, DoesNotFillDrainedDisk) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 50);
  flag_disk(4);
  EXPECT_TRUE(select_moves().empty());
}

TEST_F(RebalanceSelectorTest, LevelsRackWhoseDisksAreAllBelowTheMean) {
  add_disks(3);
  add_disk(4, 1);
  add_extents(make_set(1, 2, 3), 80);
  set_used_bytes(1, 55 * kMiB);
  set_used_bytes(4, 25 * kMiB);
  size_t proposal_count = 0;
  for (int round = 0; round < 4; ++round) proposal_count += select_moves().size();
  EXPECT_GT(proposal_count, 0U);
}

TEST_F(RebalanceSelectorTest, FillsNewBatchWithOneCopyOfEachExtent) {
  for (const char* firmware : {"A", "B", "C"}) add_disks(1, firmware);
  add_disks(1, "A");
  for (const char* firmware : {"B", "C"}) add_disks(1, firmware);
  add_extents(make_set(1, 2, 3), 50);
  for (const uint32_t number : {5, 6}) set_used_bytes(number, 50 * kMiB);
  const auto proposals = select_moves();
  ASSERT_FALSE(proposals.empty());
  for (const auto& proposal : proposals) EXPECT_EQ(proposal.source, DiskId{1});
}

TEST_F(RebalanceSelectorTest, RestoresCopyLimitSevenDaysAfterTheLastFirmwareChange) {
  for (const char* firmware : {"A", "B", "C"}) add_disks(2, firmware);
  add_extents(make_set(1, 2, 3));
  const auto count_proposals = [&](Duration age) {
    change_disk(6,
                [&](DiskRecord& record) { record.firmware_change_time = get_wall_time() - age; });
    return select_moves().size();
  };
  EXPECT_EQ(count_proposals(6 * 24h), 0U);
  EXPECT_EQ(count_proposals(8 * 24h), 1U);
}

}  // namespace
}  // namespace evac::rebalance_selector_test
