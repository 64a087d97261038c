#include "controller/moves/move_candidates.h"

#include "support/fleet_fixture.h"

namespace evac::move_candidates_test {
namespace {

/// Disks 1 and 2 are flagged. Both have the first kPairCount extents, and one has each other.
class MoveCandidatesTest : public FleetFixture {
 protected:
  static constexpr uint32_t kPairCount = 5;
  static constexpr uint32_t kExtentCount = kPairCount + 100;

  MoveCandidatesTest() {
    add_disks(5);
    add_extents({DiskId{1}, DiskId{2}, DiskId{3}}, kPairCount);
    add_extents({DiskId{1}, DiskId{3}, DiskId{4}}, 50);
    add_extents({DiskId{2}, DiskId{3}, DiskId{5}}, 50);
    add_extents({DiskId{3}, DiskId{4}, DiskId{5}}, 10);
    flag_disk(1);
    flag_disk(2);
  }

  std::set<uint32_t> collect_indices(MoveCandidates& candidates, bool expects_all) {
    std::vector<ExtentId> extents;
    EXPECT_EQ(run_task(candidates.collect_extents(fleet, get_map(), extents)), expects_all);
    std::set<uint32_t> indices;
    for (const ExtentId extent : extents) indices.insert(extent.index);
    return indices;
  }
};

TEST_F(MoveCandidatesTest, ReturnsAllExtentsOfFlaggedDisksBelowTheSampleSize) {
  MoveCandidates candidates;
  const std::set<uint32_t> indices = collect_indices(candidates, true);
  EXPECT_EQ(indices.size(), kExtentCount);
  EXPECT_EQ(*indices.rbegin(), kExtentCount - 1);
}

TEST_F(MoveCandidatesTest, EverySampleHasTheFlaggedPairsAndTheSamplesCoverAllExtents) {
  MoveCandidates candidates(16);
  std::set<uint32_t> covered;
  for (int round = 0; round < 8; ++round) {
    std::set<uint32_t> indices = collect_indices(candidates, false);
    EXPECT_LT(indices.size(), kExtentCount / 3);
    for (uint32_t index = 0; index < kPairCount; ++index) EXPECT_TRUE(indices.contains(index));
    covered.merge(indices);
  }
  EXPECT_EQ(covered.size(), kExtentCount);
}

TEST_F(MoveCandidatesTest, NeverOmitsAnExtentOfAnOfflineDisk) {
  change_disk(5, [](DiskRecord& record) { record.presence = DiskPresence::offline; });
  MoveCandidates candidates(16);
  const std::set<uint32_t> indices = collect_indices(candidates, false);
  for (const ExtentId extent : get_map().get_disk_extents(DiskId{5})) {
    EXPECT_TRUE(indices.contains(extent.index));
  }
}

}  // namespace
}  // namespace evac::move_candidates_test
