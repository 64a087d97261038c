#include "client/overtaken_write.h"

#include <gtest/gtest.h>

namespace evac::overtaken_write_test {
namespace {

class OvertakenTablesTest : public testing::Test {
 protected:
  static constexpr ReplicaSet kMembers{DiskId{1}, DiskId{2}, DiskId{3}};
  static constexpr Version kOldVersion = Version::make_reserved(Revision{1}, 1);
  static constexpr Version kVersion = Version::make_reserved(Revision{1}, 2);

  /// Returns how many ranges may be repeated, or nothing for an unknown outcome.
  std::optional<size_t> count_discarded_ranges(const ExtentEntry& entry) const {
    const auto ranges = list_discarded_ranges(tables_, entry, write_);
    return ranges ? std::optional(ranges->size()) : std::nullopt;
  }

  void add_data(DiskId disk, Version version) {
    tables_.add_table(
        disk, {.status = {.is_verified = true}, .blocks = {{0, version, BlockState::data}}});
  }

  void add_hole(DiskId disk, bool is_version_unused) {
    tables_.add_table(disk, {.status = {.is_verified = true},
                             .summary = {.version_floor = kVersion},
                             .is_version_unused = is_version_unused});
  }

  ExtentEntry entry_ =
      ExtentEntry{.epoch = Epoch::first, .current = kMembers}.raise_fence({kVersion});
  OvertakenWrite write_{{0, 0, 1}, kVersion};
  TableSet tables_;
};

TEST_F(OvertakenTablesTest, ShortSetAcknowledgesNoWrite) {
  add_data(kMembers[0], kVersion);
  add_data(kMembers[1], kVersion);
  add_data(kMembers[2], kOldVersion);
  const ExtentEntry short_entry = entry_.omit_member(kMembers[2]);
  EXPECT_EQ(count_discarded_ranges(short_entry), std::nullopt);
  add_data(kMembers[2], kVersion);
  EXPECT_EQ(count_discarded_ranges(short_entry), 0);
}

TEST_F(OvertakenTablesTest, WriteToAHoleIsRepeatedOnlyIfNoPossibleHolderHasAdmittedIt) {
  for (const DiskId disk : kMembers) add_hole(disk, disk != kMembers[2]);
  EXPECT_EQ(count_discarded_ranges(entry_), std::nullopt);
  write_.possible_holders = {kMembers[0], kMembers[1]};
  EXPECT_EQ(count_discarded_ranges(entry_), 1);
  write_.possible_holders = {kMembers[0], kMembers[2]};
  EXPECT_EQ(count_discarded_ranges(entry_), std::nullopt);
  write_.possible_holders = {kMembers[0], DiskId{4}};
  EXPECT_EQ(count_discarded_ranges(entry_), std::nullopt);
}

}  // namespace
}  // namespace evac::overtaken_write_test
