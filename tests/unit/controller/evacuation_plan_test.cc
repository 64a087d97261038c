#include "controller/moves/evacuation_plan.h"

#include "config/units.h"
#include "disk/engine/space_account.h"
#include "protocol/discovery_messages.h"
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
  add_extents(make_set(1, 2, 3), 70);
  set_used_bytes(4, 78 * kMiB);
  const EvacuationPlan plan = compute_evacuation_plan(fleet, get_map(), {DiskId{1}});
  EXPECT_EQ(plan.blocked_extent_count, 68U);
  EXPECT_EQ(plan.shortfall_bytes, 84 * kMiB);
  ASSERT_EQ(plan.rack_shortfalls.size(), 1U);
  EXPECT_EQ(plan.rack_shortfalls[0].rack, "rack-1");
  ASSERT_EQ(plan.targets.size(), 1U);
  EXPECT_DOUBLE_EQ(plan.targets[0].fill_level, 0.8);
}

TEST_F(EvacuationPlanTest, PrintsEachShortfallAsValidDiskSize) {
  add_disks(3);
  add_extents(make_set(1, 2, 3));
  for (uint64_t byte_count = kBlockSize; byte_count < 100 * kKiB * kGiB;
       byte_count += byte_count / 7) {
    set_used_bytes(1, byte_count);
    const uint64_t size_bytes =
        compute_evacuation_plan(fleet, get_map(), {DiskId{1}}).shortfall_bytes;
    EXPECT_EQ(parse_size(format_size(size_bytes)).value_or(0), size_bytes);
    EXPECT_GE(size_bytes, kMinimumDiskSize);
    const auto limits = store::compute_space_limits(store::Layout({.size_bytes = size_bytes}));
    EXPECT_GE(limits[std::to_underlying(SpaceClass::planned_move)], byte_count);
  }
}

TEST_F(EvacuationPlanTest, ExtrapolatesFromSampleOfLargeDrain) {
  constexpr uint32_t kExtentCount = 50000;
  add_disks(3);
  add_extents(make_set(1, 2, 3), kExtentCount);
  const EvacuationPlan plan = compute_evacuation_plan(fleet, get_map(), {DiskId{1}});
  EXPECT_EQ(plan.blocked_extent_count, kExtentCount);
  EXPECT_EQ(format_size(plan.shortfall_bytes), "60.5 GiB");
}

}  // namespace
}  // namespace evac::evacuation_plan_test
