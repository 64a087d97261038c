#include "controller/moves/rebalance_selector.h"

#include "support/fleet_fixture.h"

namespace evac {
namespace {

class RebalanceSelectorTest : public FleetFixture {
 protected:
  RebalanceSelector selector{fleet, get_map()};
};

TEST_F(RebalanceSelectorTest, StartsAtWideGapAndStopsAtNarrowGap) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 19);
  EXPECT_TRUE(selector.select_moves().empty());

  add_extents(make_set(1, 2, 3), 2);
  EXPECT_FALSE(selector.select_moves().empty());
  set_used_bytes(4, 14 * kMiB);
  EXPECT_FALSE(selector.select_moves().empty());
  set_used_bytes(4, 17 * kMiB);
  EXPECT_TRUE(selector.select_moves().empty());
  set_used_bytes(4, 14 * kMiB);
  EXPECT_TRUE(selector.select_moves().empty());
}

TEST_F(RebalanceSelectorTest, NewLeaderContinuesToNarrowGap) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 21);
  set_used_bytes(4, 14 * kMiB);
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
  EXPECT_FALSE(selector.select_moves().empty());
  set_used_bytes(5, 14 * kMiB);
  fleet.get_disk(DiskId{5}).report.degraded_extent_count = 1;
  EXPECT_TRUE(selector.select_moves().empty());
  fleet.get_disk(DiskId{5}).report.degraded_extent_count = 0;
  EXPECT_FALSE(selector.select_moves().empty());
}

TEST_F(RebalanceSelectorTest, KeepsRacksDistinct) {
  add_disks(3);
  const DiskId new_disk = add_disk(4, 2);
  add_extents(make_set(1, 2, 3), 50);
  const auto proposals = selector.select_moves();
  ASSERT_FALSE(proposals.empty());
  for (const RebalanceSelector::Proposal& proposal : proposals) {
    EXPECT_EQ(std::pair(proposal.source, proposal.target), std::pair(DiskId{2}, new_disk));
  }
}

TEST_F(RebalanceSelectorTest, DoesNotFillDrainedDisk) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 50);
  flag_disk(4);
  EXPECT_TRUE(selector.select_moves().empty());
}

TEST_F(RebalanceSelectorTest, RestoresSharedRackOnceAnotherRackHasRoom) {
  add_disks(2);
  add_disk(3, 2);
  add_disk(4, 4);
  add_extents(make_set(1, 2, 3));
  for (const uint32_t number : {1, 2, 3, 4}) set_used_bytes(number, 80 * kMiB);
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(selector.select_moves().empty());

  set_used_bytes(4, 79 * kMiB);
  const auto proposals = selector.select_moves();
  ASSERT_EQ(proposals.size(), 1U);
  EXPECT_NE(proposals[0].source, DiskId{1});
  EXPECT_EQ(proposals[0].target, DiskId{4});
}

}  // namespace
}  // namespace evac
