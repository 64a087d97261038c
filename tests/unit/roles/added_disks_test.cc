#include "roles/added_disks.h"

#include "support/temporary_directory.h"

namespace evac::added_disks_test {
namespace {

using AddedDisksTest = TemporaryDirectoryTest;

TEST_F(AddedDisksTest, RewritesOnlyARecordWhosePathHasChanged) {
  ASSERT_TRUE(record_added_disk(directory, Uuid(), "/dev/sdb"));
  const std::filesystem::path link = directory / "link";
  std::filesystem::create_hard_link(*std::filesystem::directory_iterator(directory / "added-disks"),
                                    link);
  ASSERT_TRUE(record_added_disk(directory, Uuid(), "/dev/sdb"));
  EXPECT_EQ(std::filesystem::hard_link_count(link), 2);
  ASSERT_TRUE(record_added_disk(directory, Uuid(), "/dev/sdq"));
  EXPECT_EQ(list_added_disks(directory).value(), std::set<std::string>{"/dev/sdq"});
}

TEST_F(AddedDisksTest, UnwritableDirectoryIsNoErrorOfTheDrive) {
  write_file("added-disks", "");
  EXPECT_EQ(record_added_disk(directory, Uuid(), "/dev/sdb").error().code, ErrorCode::unavailable);
}

}  // namespace
}  // namespace evac::added_disks_test
