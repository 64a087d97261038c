// The controller's use of space, on a model of a fleet without clients.

#include <gtest/gtest.h>

#include "controller/map/map_cache.h"
#include "fleet/model_cluster.h"
#include "support/expected_failure.h"

namespace evac::fleet::capacity_test {
namespace {

constexpr uint64_t kDiskSize = 100 * kGiB;

class Fleet : public ModelCluster {
 public:
  /// Each server has one disk, and server i is in rack i modulo `rack_count`.
  Fleet(uint64_t seed, size_t server_count, size_t rack_count) : ModelCluster(seed) {
    set_copy_rate(16.0 * kGiB);
    for (size_t index = 0; index < server_count; ++index) {
      add_server(fmt::format("rack-{}", index % rack_count));
    }
    EXPECT_TRUE(call_controller(UpdateSettingsRequest{.grace_period = 10s}));
  }

  void set_copy_rate(double bytes_per_second) {
    get_model().set_rates({bytes_per_second, bytes_per_second, bytes_per_second});
  }

  DiskId add_server(const std::string& rack, uint64_t capacity_bytes = kDiskSize) {
    const size_t index = get_map().get_disks().size();
    add_shard({.server = fmt::format("server-{}", index),
               .rack = rack,
               .firmwares = {"FW"},
               .capacity_bytes = capacity_bytes});
    wait_for_shards();
    return DiskId{static_cast<uint32_t>(index + 1)};
  }

  /// Fills the disks to a mean of `percent`.
  void fill_disks(size_t percent) {
    while (get_map().get_extent_count() * kReplicaCount < percent * get_map().get_disks().size()) {
      const size_t index = get_map().get_volumes().size();
      ASSERT_TRUE(call_controller(CreateVolumeRequest{fmt::format("volume-{}", index), 4 * kGiB,
                                                      false, random_.draw_uuid()}));
    }
    run_for(1s);
  }

  /// Returns the lowest number of free extents on any disk.
  int64_t count_free_extents(SpaceClass space_class) {
    int64_t count = INT64_MAX;
    for (const auto& [id, record] : get_map().get_disks()) {
      count = std::min(count, get_model().count_free_extents(id, space_class));
    }
    return count;
  }

  void wait_for_moves() {
    do {
      run_for(2s);
    } while (!get_map().get_moving_extents().empty());
    run_for(1s);
  }

  void pause_disk(DiskId disk, Duration pause, Duration interval) {
    get_model().set_condition(disk, DiskCondition::hung);
    run_for(pause);
    get_model().set_condition(disk, DiskCondition::working);
    run_for(interval - pause);
  }

  BlockedWork get_blocked_work() const { return get_map().get_leader()->blocked; }

 private:
  Random random_{1};
};

TEST(CapacityTest, PausingDiskDoesNotStopRebalancingOfOthers) {
  Fleet fleet(1, 6, 6);
  fleet.fill_disks(50);
  ASSERT_TRUE(fleet.call_controller(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
  fleet.run_for(15s);
  ASSERT_TRUE(fleet.get_map().get_disk_extents(DiskId{1}).empty());
  // Each move outlasts several pauses.
  fleet.set_copy_rate(kGiB / 15.0);
  const DiskId added_disk = fleet.add_server("rack-6");
  size_t cancellation_count = 0;
  size_t cutover_count = 0;
  fleet.set_entry_observer([&](ExtentId, const ExtentEntry*, const ExtentEntry& entry) {
    cancellation_count += entry.next == entry.current ? 1 : 0;
    cutover_count += contains_disk(entry.current, added_disk) ? 1 : 0;
  });
  for (int count = 0; count < 10; ++count) fleet.pause_disk(DiskId{1}, 2s, 12s);
  EXPECT_GE(cutover_count, 4U);
  EXPECT_EQ(cancellation_count, 0U);
}

TEST(CapacityTest, FlagOfTargetCancelsItsRebalancingMoves) {
  Fleet fleet(1, 6, 6);
  fleet.fill_disks(50);
  fleet.set_copy_rate(kGiB / 100.0);
  const DiskId added_disk = fleet.add_server("rack-6");
  fleet.run_for(20s);
  ASSERT_FALSE(fleet.get_map().get_disk_extents(added_disk).empty());
  ASSERT_TRUE(fleet.call_controller(ChangeDisksRequest{DiskAction::drain, {added_disk}}));
  fleet.run_for(3s);
  EXPECT_TRUE(fleet.get_map().get_disk_extents(added_disk).empty());
}

TEST(CapacityTest, RepairOfOfflineRackLeavesClientSpaceUntilItsDisksHaveFailed) {
  Fleet fleet(1, 8, 4);
  fleet.fill_disks(70);
  for (const char* server : {"server-0", "server-4"}) fleet.restart_server(server, 24h);
  fleet.run_for(30s);
  EXPECT_GT(fleet.get_blocked_work().extent_count, 0U);
  EXPECT_EQ(fleet.count_free_extents(SpaceClass::planned_move), 0);

  ASSERT_TRUE(
      fleet.call_controller(ChangeDisksRequest{DiskAction::mark_failed, {DiskId{1}, DiskId{5}}}));
  fleet.run_for(15s);
  EXPECT_LT(fleet.count_free_extents(SpaceClass::client), 0);
}

TEST(CapacityTest, RepairOfOneOfflineServerUsesTheReserve) {
  Fleet fleet(1, 4, 4);
  fleet.fill_disks(70);
  fleet.restart_server("server-0", 24h);
  fleet.run_for(30s);
  EXPECT_LT(fleet.count_free_extents(SpaceClass::client), 0);
}

TEST(CapacityTest, MakesRoomOnOverfullDisksAtOnceAndDuringPause) {
  Fleet fleet(1, 4, 4);
  fleet.fill_disks(70);
  ASSERT_TRUE(fleet.call_controller(UpdateSettingsRequest{.is_evacuation_paused = true}));
  fleet.restart_server("server-0", 30s);
  fleet.run_for(29s);
  ASSERT_LT(fleet.count_free_extents(SpaceClass::client), 0);
  fleet.run_for(14s);
  EXPECT_EQ(fleet.count_free_extents(SpaceClass::planned_move), 0);
}

/// The parameters are the numbers of racks and of drained disks.
class RequestedCapacityTest : public testing::TestWithParam<std::pair<size_t, uint32_t>> {};

TEST_P(RequestedCapacityTest, UnblocksDrainIfDisksAreAddedOneByOne) {
  const auto [rack_count, drained_count] = GetParam();
  Fleet fleet(1, 12, rack_count);
  fleet.fill_disks(75);
  ASSERT_TRUE(fleet.call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
  std::vector<DiskId> disks;
  for (uint32_t number = 1; number <= drained_count; ++number) disks.push_back(DiskId{number});
  ASSERT_TRUE(fleet.call_controller(ChangeDisksRequest{DiskAction::drain, disks}));
  fleet.wait_for_moves();
  const BlockedWork blocked = fleet.get_blocked_work();
  ASSERT_GT(blocked.extent_count, 0U);
  for (const auto& [rack, byte_count, disk_class] : blocked.rack_shortfalls) {
    fleet.add_server(rack, byte_count);
    fleet.wait_for_moves();
  }
  for (const DiskId disk : disks) EXPECT_EQ(fleet.get_map().get_disk_extents(disk).size(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Fleets, RequestedCapacityTest,
                         testing::Values(std::pair(3, 3), std::pair(4, 2), std::pair(4, 3),
                                         std::pair(4, 4), std::pair(6, 6)));

TEST(CapacityTest, RequestsNoFurtherCapacityWhileTheAddedDiskFills) {
  Fleet fleet(1, 3, 3);
  fleet.fill_disks(75);
  ASSERT_TRUE(fleet.call_controller(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
  fleet.wait_for_moves();
  const BlockedWork blocked = fleet.get_blocked_work();
  ASSERT_EQ(blocked.rack_shortfalls.size(), 1U);
  fleet.set_copy_rate(kGiB / 10.0);
  fleet.add_server("rack-0", blocked.byte_count);
  fleet.run_for(10s);
  ASSERT_GT(fleet.get_map().get_disk_extents(DiskId{1}).size(), 60U);
  EXPECT_EQ(fleet.get_blocked_work().extent_count, 0U);
  EXPECT_EQ(fleet.get_blocked_work().byte_count, 0U);
}

TEST(CapacityTest, BlockedDrainSaysThatTheAddedDiskIsSlow) {
  Fleet fleet(1, 3, 3);
  fleet.fill_disks(75);
  ASSERT_TRUE(fleet.call_controller(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
  fleet.wait_for_moves();
  fleet.set_copy_rate(kGiB / 10.0);
  const DiskId added = fleet.add_server("rack-0", fleet.get_blocked_work().byte_count);
  fleet.get_model().set_condition(added, DiskCondition::hung);
  fleet.run_for(10s);
  ASSERT_TRUE(fleet.get_map().find_disk(added)->is_slow);
  const ClusterStatus status = fleet.call_controller(GetStatusRequest{}).value();
  ASSERT_GT(status.extents_blocked, 0U);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(status.blocked_reason.contains("slow")));
}

TEST(CapacityTest, RequestsCapacityInRacksThatRun) {
  Fleet fleet(1, 8, 4);
  fleet.fill_disks(70);
  for (const char* server : {"server-0", "server-4"}) fleet.restart_server(server, 24h);
  fleet.run_for(30s);
  const BlockedWork blocked = fleet.get_blocked_work();
  ASSERT_FALSE(blocked.rack_shortfalls.empty());
  for (const auto& [rack, byte_count, disk_class] : blocked.rack_shortfalls) {
    EXPECT_NE(rack, "rack-0");
    fleet.add_shard({.server = "added-" + rack,
                     .rack = rack,
                     .firmwares = {"FW"},
                     .capacity_bytes = byte_count});
  }
  fleet.run_for(30s);
  for (const DiskId disk : {DiskId{1}, DiskId{5}})
    EXPECT_EQ(fleet.get_map().get_disk_extents(disk).size(), 0U);
}

TEST(CapacityTest, MoveLeavesFirewalledTargetThatSharesRack) {
  Fleet fleet(1, 5, 5);
  fleet.fill_disks(1);
  fleet.add_shard({.server = "firewalled",
                   .rack = "rack-0",
                   .firmwares = {"FW"},
                   .capacity_bytes = kDiskSize,
                   .is_firewalled = true});
  fleet.wait_for_shards();
  // The entry looks like that of a client which has left an unreachable rack.
  const ExtentId extent = *fleet.get_map().get_disk_extents(DiskId{1}).begin();
  ExtentPage page = fleet.get_map().decode_page(extent);
  ExtentEntry& entry = page[extent.index];
  const ReplicaSet members = entry.current;
  DiskId evicted_disk{1};
  while (entry.has_member(evicted_disk))
    evicted_disk = DiskId{std::to_underlying(evicted_disk) + 1};
  entry = entry.start_transition({members[0], members[1], DiskId{6}}, evicted_disk);
  Transaction transaction;
  add_guarded_change(transaction, fleet.get_map(), encode_record(make_page_key(extent), page));
  ASSERT_TRUE(fleet.commit_transaction(std::move(transaction)));
  fleet.run_for(30s);
  EXPECT_TRUE(fleet.get_map().get_moving_extents().empty());
  EXPECT_EQ(fleet.get_map().find_entry(extent)->current, members);
}

TEST(CapacityTest, GrowthSurvivesRestartOfController) {
  Fleet fleet(1, 4, 4);
  fleet.run_for(30s);
  fleet.fill_disks(30);
  fleet.run_for(40s);
  fleet.restart_controller();
  fleet.run_for(10s);
  const Result<ClusterStatus> status = fleet.call_controller(GetStatusRequest{});
  ASSERT_TRUE(status);
  EXPECT_EQ(status->capacity.stored_bytes, 40 * kGiB);
  // 40 of 116 GiB have taken about 80 s.
  EXPECT_NEAR(to_seconds(status->capacity.time_until_full.value_or(0s)), 150, 20);
}

}  // namespace
}  // namespace evac::fleet::capacity_test
