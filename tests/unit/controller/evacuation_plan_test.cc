#include "controller/moves/evacuation_plan.h"

#include "support/fleet_fixture.h"

namespace evac::evacuation_plan_test {
namespace {

using EvacuationPlanTest = FleetFixture;

TEST_F(EvacuationPlanTest, CountsAtRiskExtentOnceAndEachOfItsCopies) {
  add_disks(6);
  add_extents(make_set(1, 2, 3), 10);
  flag_disk(1);
  const EvacuationPlan plan = compute_evacuation_plan(fleet, get_map(), {DiskId{2}});
  EXPECT_EQ(plan.extent_count, 10U);
  EXPECT_EQ(plan.at_risk_extent_count, 10U);
  EXPECT_EQ(plan.byte_count, 20 * kMiB);
  EXPECT_EQ(plan.blocked_extent_count, 0U);
  uint64_t target_bytes = 0;
  for (const EvacuationPlan::Target& target : plan.targets) target_bytes += target.byte_count;
  EXPECT_EQ(target_bytes, plan.byte_count);
  EXPECT_FALSE(fleet.get_disk(DiskId{2}).record.is_flagged());
  EXPECT_EQ(fleet.get_ledger().get_committed_bytes(DiskId{4}), 0U);
}

TEST_F(EvacuationPlanTest, ReportsShortfallAsDiskCapacity) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 10);
  set_used_bytes(4, 78 * kMiB);
  const EvacuationPlan plan = compute_evacuation_plan(fleet, get_map(), {DiskId{1}});
  EXPECT_EQ(plan.blocked_extent_count, 8U);
  EXPECT_EQ(plan.shortfall_bytes, 10 * kMiB * 101 / 100);
  ASSERT_EQ(plan.rack_shortfalls.size(), 1U);
  EXPECT_EQ(plan.rack_shortfalls[0].rack, "rack-1");
  ASSERT_EQ(plan.targets.size(), 1U);
  EXPECT_DOUBLE_EQ(plan.targets[0].fill_level, 0.8);
}

TEST_F(EvacuationPlanTest, ExtrapolatesFromSampleOfLargeDrain) {
  constexpr uint32_t kExtentCount = 50000;
  add_disks(3);
  add_extents(make_set(1, 2, 3), kExtentCount);
  const EvacuationPlan plan = compute_evacuation_plan(fleet, get_map(), {DiskId{1}});
  EXPECT_EQ(plan.blocked_extent_count, kExtentCount);
  EXPECT_NEAR(static_cast<double>(plan.shortfall_bytes) / kMiB, 1.01 * kExtentCount / 0.8, 1);
}

}  // namespace
}  // namespace evac::evacuation_plan_test
