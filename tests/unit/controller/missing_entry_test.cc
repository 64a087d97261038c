// A disk that stores the data of an extent without its entry is no member for that reason.

#include <gtest/gtest.h>

#include "controller/recovery/extent_evidence.h"
#include "map/entry_lineage.h"
#include "support/expected_failure.h"

namespace evac::missing_entry_test {
namespace {

constexpr DiskId kA{1};
constexpr DiskId kB{2};
constexpr DiskId kC{3};
constexpr DiskId kD{4};
constexpr DiskId kE{5};
constexpr DiskId kF{6};

class MissingEntryTest : public testing::Test {
 protected:
  MissingEntryTest() {
    while (ids.size() < 6) ids.push_back(table.add_disk({.is_present = true, .is_witness = true}));
  }

  void add_members(const ExtentEntry& entry, const DiskList& disks) {
    for (const DiskId disk : disks) {
      evidence.add_holding(std::to_underlying(disk) - 1, {.entry = entry, .has_data = true});
    }
  }

  void add_data_without_entry(const DiskList& disks, std::optional<Epoch> join_epoch) {
    for (const DiskId disk : disks) {
      evidence.add_holding(std::to_underlying(disk) - 1,
                           {.has_data = true, .join_epoch = join_epoch});
    }
  }

  ExtentEntry resolve_entry(bool has_missing_disk = false) {
    return evidence.resolve_entry({.table = table,
                                   .source_ids = ids,
                                   .has_copy_of_every_write = true,
                                   .has_copy_of_unconfirmed_writes = true,
                                   .has_missing_disk = has_missing_disk,
                                   .may_lack_unlisted_member = has_missing_disk,
                                   .missing_server_count = missing_server_count});
  }

  const ExtentEntry first{Epoch::first, {kA, kB, kC}};
  const ExtentEntry repaired = first.start_transition({kB, kC, kD}).cut_over();
  size_t missing_server_count = 0;
  DiskTable table;
  std::vector<DiskId> ids;
  ExtentEvidence evidence;
};

TEST_F(MissingEntryTest, ReplacedDiskIsNoHolder) {
  add_members(repaired, {kB, kC, kD});
  add_data_without_entry({kA}, Epoch::none);
  const ExtentEntry entry = resolve_entry();
  EXPECT_FALSE(entry.is_unconfirmed);
  EXPECT_FALSE(entry.has_member(kA));
  // Missing disks can complete the write set of another history.
  EXPECT_TRUE(resolve_entry(/*has_missing_disk=*/true).is_unconfirmed);
}

TEST_F(MissingEntryTest, CopiesFromBeforeAnAcceptedLossAreNotMerged) {
  ExtentEntry accepted = first.start_transition({kD, kE, kF}).cut_over();
  record_accepted_loss(accepted);
  add_members(accepted, {kD, kE, kF});
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  const ExtentEntry entry = resolve_entry(/*has_missing_disk=*/true);
  EXPECT_FALSE(entry.is_unconfirmed);
  EXPECT_EQ(entry.get_members(), (DiskList{kD, kE, kF}));
}

TEST_F(MissingEntryTest, DataOfAFormerMembershipKeepsTheJoinThatDropsIt) {
  const ExtentEntry rejoining = repaired.start_transition({kA, kB, kC});
  add_members(rejoining, {kB, kC, kD});
  add_data_without_entry({kA}, Epoch::none);
  EXPECT_EQ(resolve_entry().get_join_epoch(kA), rejoining.epoch);
}

TEST_F(MissingEntryTest, TargetThatPrecedesEveryStoredEntryIsAHolder) {
  add_members(first, {kA, kB, kC});
  add_data_without_entry({kD}, repaired.get_join_epoch(kD));
  const ExtentEntry entry = resolve_entry();
  EXPECT_FALSE(entry.is_unconfirmed);
  EXPECT_TRUE(entry.has_member(kD));
}

TEST_F(MissingEntryTest, EntryOfAReplacedDiskConfirmsNothing) {
  add_members(first, {kA});
  add_data_without_entry({kB, kC}, Epoch::none);
  add_data_without_entry({kD}, repaired.get_join_epoch(kD));
  EXPECT_TRUE(resolve_entry().is_unconfirmed);
}

TEST_F(MissingEntryTest, FourHoldersWithoutAnyEntryConfirmNothing) {
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  EXPECT_FALSE(resolve_entry().is_unconfirmed);
  add_data_without_entry({kD}, repaired.get_join_epoch(kD));
  EXPECT_TRUE(resolve_entry().is_unconfirmed);
}

TEST_F(MissingEntryTest, MovingExtentOnFourOnlineDisksWithoutAnyEntryIsConfirmed) {
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  add_data_without_entry({kD}, repaired.get_join_epoch(kD));
  for (const DiskId disk : {kA, kB, kC, kD}) table.get_disk(disk).was_online = true;
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(resolve_entry().is_unconfirmed));
}

TEST_F(MissingEntryTest, ReplacedDiskWithoutAnyEntryStandsForNoMissingMember) {
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  for (const DiskId disk : {kB, kC}) table.get_disk(disk).was_online = true;
  for (const bool has_missing_disk : {false, true}) {
    missing_server_count = has_missing_disk ? 1 : 0;
    const ExtentEntry entry = resolve_entry(has_missing_disk);
    EXPECT_FALSE(entry.is_unconfirmed);
    EXPECT_FALSE(entry.has_member(kA));
  }
  table.get_disk(kA).was_online = true;
  const ExtentEntry entry = resolve_entry(/*has_missing_disk=*/true);
  EXPECT_FALSE(entry.is_unconfirmed);
  EXPECT_TRUE(entry.has_member(kA));
}

TEST_F(MissingEntryTest, AbsentHolderBesideTwoMissingServersIsKeptAndConfirmsNothing) {
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  for (const DiskId disk : {kB, kC}) table.get_disk(disk).was_online = true;
  missing_server_count = 2;
  const ExtentEntry entry = resolve_entry(/*has_missing_disk=*/true);
  EXPECT_TRUE(entry.is_unconfirmed);
  EXPECT_TRUE(entry.has_member(kA));
}

TEST_F(MissingEntryTest, AbsentHolderBesideAPossibleTargetIsKeptAndConfirmsNothing) {
  add_data_without_entry({kA, kB}, Epoch::none);
  add_data_without_entry({kD}, repaired.get_join_epoch(kD));
  for (const DiskId disk : {kB, kD}) table.get_disk(disk).was_online = true;
  const ExtentEntry entry = resolve_entry(/*has_missing_disk=*/true);
  EXPECT_TRUE(entry.is_unconfirmed);
  EXPECT_TRUE(entry.has_member(kA));
}

TEST_F(MissingEntryTest, HolderThatAnEarlierRebuildHasMissedIsKept) {
  add_data_without_entry({kA, kB, kC}, Epoch::none);
  for (const DiskId disk : {kB, kC}) table.get_disk(disk).was_online = true;
  table.get_disk(kA).was_unreconciled = true;
  EXPECT_TRUE(resolve_entry().has_member(kA));
}

TEST_F(MissingEntryTest, CopyOfAnUnknownJoinIsKeptAndConfirmsNothing) {
  add_members(repaired, {kB, kC, kD});
  add_data_without_entry({kA}, std::nullopt);
  const ExtentEntry entry = resolve_entry();
  EXPECT_TRUE(entry.is_unconfirmed);
  EXPECT_TRUE(entry.has_member(kA));
}

TEST_F(MissingEntryTest, WriteSetOfAnotherHistoryIsKeptAndConfirmsNothing) {
  add_members(repaired, {kB, kC, kD});
  add_data_without_entry({kA}, Epoch::none);
  add_data_without_entry({kE, kF}, repaired.get_join_epoch(kD));
  const ExtentEntry entry = resolve_entry();
  EXPECT_TRUE(entry.is_unconfirmed);
  for (const DiskId disk : {kA, kE, kF}) {
    EXPECT_TRUE(entry.has_member(disk));
    EXPECT_EQ(entry.get_join_epoch(disk), Epoch::none);
  }
}

}  // namespace
}  // namespace evac::missing_entry_test
