#include "controller/fleet/capacity_forecast.h"

#include "controller/services/class_status.h"
#include "controller/services/placement_status.h"
#include "support/fleet_fixture.h"

namespace evac::capacity_forecast_test {
namespace {

class CapacityForecastTest : public FleetFixture {
 protected:
  /// Adds one server with one disk for each element.
  void add_servers(std::initializer_list<int> racks) {
    for (const int rack : racks) add_disk(static_cast<int>(fleet.get_disks().size()), rack);
  }

  CapacityStatus get_capacity() { return compute_capacity_status(fleet, get_map()); }

  bool has_check(std::string_view code) {
    std::vector<HealthCheck> checks;
    ClusterStatus status{.capacity = get_capacity()};
    status.classes = summarize_classes(fleet, get_map());
    check_placement(fleet, get_map(), status, checks);
    return std::ranges::count(checks, code, &HealthCheck::code) > 0;
  }

  void sample_after(Duration duration) {
    advance_time(duration);
    sample_growth(fleet, get_map(), leader_.growth);
    set_leader(leader_);
  }

 private:
  LeaderRecord leader_;
};

TEST_F(CapacityForecastTest, LargeRackHoldsOnlyOneCopy) {
  add_servers({1, 1, 1, 1, 2, 3});
  EXPECT_EQ(get_capacity().limit_bytes, 87 * kMiB);
  add_servers({4, 4});
  EXPECT_EQ(get_capacity().limit_bytes, 2 * (87 * kMiB));
  EXPECT_EQ(get_capacity().largest_rack, "rack-1");
  EXPECT_EQ(get_capacity().rack_loss_limit_bytes, 80 * kMiB);
}

TEST_F(CapacityForecastTest, ReportsTooLittleRoomForRackLossAndThenForStorm) {
  add_servers({1, 2, 3, 1, 2, 3, 4, 4});
  add_extents(make_set(1, 2, 3), 80);
  add_extents(make_set(4, 5, 6), 80);
  EXPECT_TRUE(get_capacity().can_absorb_rack_loss());
  EXPECT_FALSE(has_check("no_room_for_rack_loss"));
  add_extents(make_set(1, 2, 7), 1);
  EXPECT_FALSE(get_capacity().can_absorb_rack_loss());
  EXPECT_TRUE(has_check("no_room_for_rack_loss"));
  EXPECT_TRUE(get_capacity().can_absorb_storm());
  EXPECT_FALSE(has_check("no_room_for_storm"));
  flag_disk(8);
  EXPECT_FALSE(get_capacity().can_absorb_storm());
  EXPECT_TRUE(has_check("no_room_for_storm"));
}

TEST_F(CapacityForecastTest, EmptySsdsAreNoRoomForTheDrainOfHardDisks) {
  add_disks(2, "first");
  add_disks(2, "second");
  add_ssds(4);
  add_extents(make_set(1, 2, 3), 40);
  add_extents(make_set(1, 2, 4), 40);
  EXPECT_TRUE(get_capacity().can_absorb_storm());
  add_extents(make_set(2, 3, 4), 1);
  EXPECT_FALSE(get_capacity().can_absorb_storm());
  EXPECT_TRUE(has_check("no_room_for_storm"));
  EXPECT_TRUE(has_check("batch_cannot_drain"));
}

TEST_F(CapacityForecastTest, ThreeServersAbsorbNothingAndRaiseNoCheck) {
  add_servers({1, 2, 3});
  add_extents(make_set(1, 2, 3));
  EXPECT_FALSE(get_capacity().can_absorb_storm());
  EXPECT_FALSE(get_capacity().can_absorb_rack_loss());
  EXPECT_FALSE(has_check("no_room_for_storm") || has_check("no_room_for_rack_loss"));
}

TEST_F(CapacityForecastTest, ExtrapolatesGrowthToTheLimit) {
  add_servers({1, 2, 3});
  sample_after(0s);
  EXPECT_FALSE(get_capacity().growth_bytes_per_day);
  for (int hour = 0; hour < 7; ++hour) {
    add_extents(make_set(1, 2, 3));
    sample_after(1h);
  }
  EXPECT_DOUBLE_EQ(get_capacity().growth_bytes_per_day.value_or(0) / kMiB, 24);
  EXPECT_NEAR(to_seconds(get_capacity().time_until_full.value_or(0s)), to_seconds(80h), 1);
  EXPECT_TRUE(has_check("cluster_filling"));
}

TEST_F(CapacityForecastTest, FailedDiskIsNoChangeOfTheData) {
  add_servers({1, 2, 3, 4});
  add_extents(make_set(1, 2, 3), 30);
  sample_after(0s);
  set_presence(1, DiskPresence::failed);
  sample_after(2h);
  EXPECT_EQ(get_capacity().stored_bytes, 30 * kMiB);
  EXPECT_EQ(get_capacity().growth_bytes_per_day, 0);
  EXPECT_FALSE(get_capacity().time_until_full);
  EXPECT_FALSE(has_check("cluster_filling"));
}

TEST_F(CapacityForecastTest, EmptyTargetsOfMovesDoNotLowerTheStoredData) {
  add_disks(4);
  add_extents(make_set(1, 2, 3), 10);
  for (uint32_t index = 0; index < 10; ++index) start_move(index, make_set(2, 3, 4));
  EXPECT_EQ(get_capacity().stored_bytes, 10 * kMiB);
}

}  // namespace
}  // namespace evac::capacity_forecast_test
