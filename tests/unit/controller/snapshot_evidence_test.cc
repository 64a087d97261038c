#include <gtest/gtest.h>

#include "controller/recovery/planner.h"
#include "map/snapshot_creation.h"
#include "map/volume_lineage.h"

namespace evac::snapshot_evidence_test {
namespace {

constexpr ExtentId kExtent{VolumeId{1}, 0};
constexpr Revision kSnapshotRevision{20};

/// Disks 1 to 3 store an extent, and disk 4 only the volume's record, which has a snapshot.
class SnapshotEvidenceTest : public testing::Test {
 protected:
  SnapshotEvidenceTest() { add_idle_snapshot(later_, {.uuid = {1, 1}}, kSnapshotRevision); }

  void add_disk(uint32_t number, const VolumeRecord& volume) {
    const KeyValue record = encode_record(make_volume_key(volume.id), volume);
    const Revision revision = volume.snapshots.records.empty() ? Revision{10} : kSnapshotRevision;
    DiskInventory inventory{
        DiskId{number}, revision, true, {{record.key, *record.value, revision}}};
    if (number <= kReplicaCount) {
      inventory.extents = {
          {kExtent, ExtentEntry{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}}, true}};
    }
    const DiskRecord disk{.uuid = {0, number}, .server = std::to_string(number)};
    ASSERT_TRUE(evidence_.add_inventory(disk, std::move(inventory)));
  }

  MapPlan make_plan(const VolumeRecord& record_of_members, uint32_t absent_count) {
    evidence_ = {};
    for (uint32_t number = 1; number <= kReplicaCount; ++number)
      add_disk(number, record_of_members);
    add_disk(4, later_);
    std::vector<std::string> notes;
    return {.table = evidence_.disks.build_table(DiskId{4 + absent_count}, notes)};
  }

  bool is_confirmed(const VolumeRecord& record_of_members, uint32_t absent_count) {
    MapPlan plan = make_plan(record_of_members, absent_count);
    return !Planner(evidence_, plan, {}).resolve_entry(kExtent, false, nullptr).is_unconfirmed;
  }

  /// Merges the snapshot into a record whose rebuild has missed it.
  bool is_missed_snapshot_readable(uint32_t absent_count) {
    MapPlan plan = make_plan(earlier_, absent_count);
    VolumeRecord volume = earlier_;
    volume.rebuilds.origin = {Revision{10}, Revision{100}, compute_access_digest(volume)};
    Planner(evidence_, plan, {}).merge_missed_changes(volume, evidence_.volumes.at(volume.id));
    return !volume.layers.has_loss(volume.snapshots.records.at(0).limit, kExtent.index);
  }

  MapEvidence evidence_;
  const VolumeRecord earlier_{.id = kExtent.volume, .name = "scans", .state = VolumeState::ready};
  VolumeRecord later_ = earlier_;
};

TEST_F(SnapshotEvidenceTest, HoldersThatMissedASnapshotConfirmNothingBesideThreeAbsentServers) {
  EXPECT_FALSE(is_confirmed(earlier_, 3));
  EXPECT_TRUE(is_confirmed(earlier_, 2));
  EXPECT_TRUE(is_confirmed(later_, 3));
}

TEST_F(SnapshotEvidenceTest, MissedSnapshotIsUnreadableBesideThreeAbsentServers) {
  EXPECT_FALSE(is_missed_snapshot_readable(3));
  EXPECT_TRUE(is_missed_snapshot_readable(2));
}

}  // namespace
}  // namespace evac::snapshot_evidence_test
