#include "controller/moves/volume_placement.h"

#include <ranges>

#include "support/fleet_fixture.h"

namespace evac::volume_placement_test {
namespace {

class VolumePlacementTest : public FleetFixture {
 protected:
  static constexpr uint32_t kWidth = 16;

  void add_servers(int server_count, int disks_per_server) {
    for (int index = 0; index < server_count * disks_per_server; ++index) {
      add_disk(index % server_count, index % server_count % 4);
    }
  }

  /// Places each extent in a transaction of its own, or all in one.
  std::vector<ReplicaSet> place_extents(uint32_t count, bool commits_each_extent) {
    VolumePlacement placement(fleet, std::make_shared<WritableCapacity>(fleet), get_map(), volume,
                              0);
    std::vector<ReplicaSet> sets;
    for (uint32_t index = 0; index < count; ++index) {
      if (index == 0 || commits_each_extent) placement.start_transaction(get_map());
      sets.push_back(placement.place_extent(index).value());
      if (commits_each_extent) add_extents(sets.back());
    }
    return sets;
  }

  VolumeRecord volume{.id = kVolume, .stripe_width = kWidth, .stripe_unit_blocks = 2};
};

TEST_F(VolumePlacementTest, StripeGroupTakesDistinctDisksAndEqualSharesOfServers) {
  add_servers(24, 5);
  for (const bool commits_each_extent : {false, true}) {
    const std::vector<ReplicaSet> sets = place_extents(8 * kWidth, commits_each_extent);
    for (size_t first = 0; first < sets.size(); first += kWidth) {
      std::set<DiskId> disks;
      std::map<std::string, int> server_counts;
      for (const ReplicaSet& set : std::span(sets).subspan(first, kWidth)) {
        EXPECT_EQ(Placement(fleet, get_map()).count_violations(set), Violations());
        disks.insert(set.begin(), set.end());
        for (const DiskId disk : set) ++server_counts[fleet.get_disk(disk).record.server];
      }
      EXPECT_EQ(disks.size(), kReplicaCount * kWidth);
      // The last extents of a group can find the servers with room in too few racks.
      for (const auto& [server, count] : server_counts) EXPECT_LE(count, 4) << server;
      EXPECT_GE(std::ranges::count(server_counts | std::views::values, 2), 18);
    }
  }
}

class BatchCountTest : public VolumePlacementTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Batches, BatchCountTest, testing::Values(3, 5));

TEST_P(BatchCountTest, StripeGroupTakesEveryDiskOfThreeRacks) {
  for (int index = 0; index < 48; ++index) {
    add_disk(index / 4, index / 4 % 3, fmt::format("firmware-{}", index % GetParam()));
  }
  const std::vector<ReplicaSet> sets = place_extents(64 * kWidth, false);
  for (size_t first = 0; first < sets.size(); first += kWidth) {
    std::set<DiskId> disks;
    for (const ReplicaSet& set : std::span(sets).subspan(first, kWidth)) {
      EXPECT_EQ(Placement(fleet, get_map()).count_violations(set), Violations());
      disks.insert(set.begin(), set.end());
    }
    EXPECT_EQ(disks.size(), kReplicaCount * kWidth);
  }
}

TEST_F(VolumePlacementTest, StripeGroupTakesDisksOfSmallClusterByCapacity) {
  add_disks(8);
  for (const uint32_t number : {1, 2}) {
    change_disk(number, [](DiskRecord& record) { record.capacity_bytes = kDiskSize / 4; });
  }
  std::map<DiskId, int> counts;
  for (const ReplicaSet& set : place_extents(26 * kWidth, false)) {
    for (const DiskId disk : set) ++counts[disk];
  }
  for (const auto& [disk, count] : counts) {
    const int expected_count = disk <= DiskId{2} ? 48 : 192;
    EXPECT_NEAR(count, expected_count, expected_count / 4.0) << std::to_underlying(disk);
  }
}

TEST_F(VolumePlacementTest, ReservedExtentsFitBelowLimitOfClients) {
  add_disks(4);
  set_used_bytes(1, 85 * kMiB);
  VolumePlacement placement(fleet, std::make_shared<WritableCapacity>(fleet), get_map(), volume,
                            kGiB);
  placement.start_transaction(get_map());
  std::map<DiskId, int> counts;
  Result<ReplicaSet> disks;
  for (uint32_t index = 0; (disks = placement.place_extent(index)); ++index) {
    for (const DiskId disk : *disks) ++counts[disk];
  }
  EXPECT_EQ(disks.error().code, ErrorCode::no_space);
  EXPECT_LE(counts[DiskId{1}], 2);
  for (const uint32_t number : {2, 3, 4}) EXPECT_NEAR(counts[DiskId{number}], 86.5, 0.5);
}

TEST_F(VolumePlacementTest, OnlyRepairOfLostCopyTakesHeldSpaceAndOnlyAsLastResort) {
  add_disks(5);
  const auto set_usage = [&](uint32_t number, uint64_t used_bytes, uint64_t held_bytes) {
    StoreUsage& usage = fleet.get_disk(DiskId{number}).report.usage;
    usage.used_bytes = used_bytes;
    usage.held_bytes = held_bytes;
    fleet.get_ledger().record_report(DiskId{number}, usage.get_committed_bytes());
  };
  const Placement placement(fleet, get_map());
  const ExtentEntry entry{Epoch::first, make_set(1, 2, 3)};
  const auto replace_first_disk = [&](SpaceClass space_class) {
    return placement.choose_write_set(entry, {kMiB, space_class, DiskId{1}});
  };
  set_usage(4, 0, 93 * kMiB);
  set_usage(5, 93 * kMiB, 0);
  EXPECT_EQ(replace_first_disk(SpaceClass::repair), entry.current);
  set_presence(1, DiskPresence::failed);
  EXPECT_EQ(replace_first_disk(SpaceClass::client), entry.current);
  set_usage(5, 90 * kMiB, 0);
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(replace_first_disk(SpaceClass::repair), make_set(2, 3, 5));
  }
  set_usage(5, 93 * kMiB, 0);
  EXPECT_EQ(replace_first_disk(SpaceClass::repair), make_set(2, 3, 4));
}

}  // namespace
}  // namespace evac::volume_placement_test
