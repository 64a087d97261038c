#include "protocol/table_set.h"

#include <gtest/gtest.h>

namespace evac::table_set_test {
namespace {

/// Only the first member, which is salvaged, lists a write of generation 5.
class TableSetTest : public testing::Test {
 protected:
  TableSetTest() {
    tables.add_table(entry.current[0], {.status = {.generation = Generation{6}},
                                        .blocks = {{0, {5, 1}, BlockState::data}},
                                        .is_salvaged = true});
  }

  const ExtentEntry entry{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}};
  TableSet tables;
};

TEST_F(TableSetTest, DisprovesNoVersionWithATableFromBeforeItsFence) {
  ReplicaStatus status{.is_verified = true, .generation = Generation{5}};
  tables.add_table(entry.current[1], {status});
  EXPECT_TRUE(tables.erase_disproved_blocks(entry, entry.current[0]).empty());
  status.generation = Generation{6};
  tables.add_table(entry.current[1], {status});
  EXPECT_EQ(tables.erase_disproved_blocks(entry, entry.current[0]).size(), 1);
}

TEST_F(TableSetTest, OneUnverifiedMemberLeavesASalvagedVersionAmbiguous) {
  const ReplicaStatus status{.generation = Generation{6}};
  tables.add_table(entry.current[1], {status});
  EXPECT_EQ(tables.find_ambiguous_member(entry), entry.current[0]);
  tables.add_table(entry.current[2], {status});
  EXPECT_EQ(tables.find_ambiguous_member(entry), DiskId::none);
}

}  // namespace
}  // namespace evac::table_set_test
