#include "map/entry_lineage.h"

#include <gtest/gtest.h>

namespace evac::entry_lineage_test {
namespace {

constexpr Epoch kRebuiltEpoch{uint64_t{1} << 50U};

ExtentEntry make_entry() { return {Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}}; }

/// Returns the entry after `timeline` has moved the extent to the disks from `first_disk` on.
ExtentEntry move_extent(const ExtentEntry& entry, uint32_t first_disk, uint64_t timeline) {
  ExtentEntry moving =
      entry.start_transition({DiskId{first_disk}, DiskId{first_disk + 1}, DiskId{first_disk + 2}});
  record_member_change(moving, entry, {0, timeline});
  ExtentEntry moved = moving.cut_over();
  record_member_change(moved, moving, {0, timeline});
  return moved;
}

ExtentEntry rebuild_entry(ExtentEntry entry) {
  add_origin(entry, {entry.epoch, {entry.current.begin(), entry.current.end()}});
  entry.epoch = kRebuiltEpoch;
  return entry;
}

TEST(EntryLineageTest, RebuildIncludesOnlyTheEarlierEntriesOfItsOwnHistory) {
  const ExtentEntry common = move_extent(make_entry(), 10, 1);
  const ExtentEntry other = move_extent(common, 20, 1);
  const ExtentEntry earlier = move_extent(common, 30, 2);
  const ExtentEntry rebuilt = rebuild_entry(move_extent(earlier, 40, 3));
  for (const ExtentEntry& stored : {make_entry(), common, earlier}) {
    EXPECT_TRUE(descends_from(rebuilt, stored));
    EXPECT_EQ(compare_lineage(rebuilt, stored), Lineage::included);
  }
  EXPECT_EQ(compare_lineage(rebuilt, other), Lineage::missed);
  EXPECT_TRUE(has_diverged(rebuilt, other, /*may_be_written=*/false));
}

TEST(EntryLineageTest, LaterEntryOfTheSameHistoryHasNotDiverged) {
  const ExtentEntry origin = move_extent(make_entry(), 10, 1);
  const ExtentEntry later = move_extent(origin, 20, 2);
  ExtentEntry rebuilt = rebuild_entry(origin);
  EXPECT_EQ(compare_lineage(rebuilt, later), Lineage::missed);
  EXPECT_FALSE(has_diverged(rebuilt, later, /*may_be_written=*/false));
  EXPECT_TRUE(has_diverged(rebuilt, later, /*may_be_written=*/true));

  merge_member_changes(rebuilt, later);
  EXPECT_TRUE(descends_from(rebuilt, later));
}

TEST(EntryLineageTest, KeepsTheChangesOfTheLatestTimelinesAndProvesNothingBeforeThem) {
  const ExtentEntry first = move_extent(make_entry(), 10, 1);
  ExtentEntry entry = first;
  for (uint32_t timeline = 2; timeline <= 8; ++timeline) {
    entry = move_extent(entry, 10 * timeline, timeline);
  }
  EXPECT_EQ(compare_lineage(rebuild_entry(entry), first), Lineage::included);
  entry = move_extent(entry, 90, 9);
  EXPECT_EQ(entry.member_changes.size(), 8);
  EXPECT_NE(compare_lineage(rebuild_entry(entry), first), Lineage::included);
}

TEST(EntryLineageTest, MoveKeepsUnknownFields) {
  const std::string field = encode_value(0) + encode_value(60) + encode_value(std::string("later"));
  const auto entry = decode_value<ExtentEntry>(encode_value(make_entry()) + field);
  EXPECT_TRUE(encode_value(move_extent(entry.value(), 10, 1)).ends_with(field));
}

}  // namespace
}  // namespace evac::entry_lineage_test
