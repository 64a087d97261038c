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

TEST_F(TableSetTest, DisprovesASalvagedVersionBelowAnEqualHead) {
  const ReplicaStatus status{
      .is_verified = true, .generation = Generation{6}, .layers_revision = Revision{9}};
  const BlockInfo saved{0, {4, 1}, BlockState::data};
  const BlockInfo discarded{0, {5, 1}, BlockState::data, Layer{3}};
  const BlockInfo head{0, {6, 1}, BlockState::data, Layer{8}};
  const VolumeLayers layers{Layer{8}, {{Layer{7}, SnapshotState::ready}}};
  tables.add_table(entry.current[0], {.status = {.generation = Generation{6}},
                                      .blocks = {head, saved, discarded},
                                      .is_salvaged = true});
  tables.add_table(entry.current[1], {.status = status, .blocks = {saved, head}, .layers = layers});
  EXPECT_EQ(tables.list_limits(0), (TableSet::LimitList{Layer{7}, Layer{8}}));
  const std::vector<BlockInfo> erased = tables.erase_disproved_blocks(entry, entry.current[0]);
  ASSERT_EQ(erased.size(), 1);
  EXPECT_EQ(erased[0].version, discarded.version);
  EXPECT_EQ(tables.get_quorum(entry, 0, Layer{7}).get_highest_version(), saved.version);
}

/// Returns the comparison of two replicas with 16 written ranges, of which `change` alters one.
std::optional<GetTableRequest> compare_replicas(const auto& change) {
  GetTableRequest::Response response{.range_digests = std::vector<RangeDigest>(16, {7})};
  TableSet tables;
  tables.add_table(DiskId{1}, response);
  change(response);
  tables.add_table(DiskId{2}, response);
  return tables.make_comparison_request(true);
}

TEST(TableComparisonTest, RequestsNothingIfAllRangesAreEqual) {
  EXPECT_FALSE(compare_replicas([](auto& response) { response.range_digests.emplace_back(); }));
}

TEST(TableComparisonTest, RequestsDifferingCorruptAndPromisedRanges) {
  const auto request = compare_replicas([](auto& response) {
    response.range_digests[2].digest = 8;
    response.range_digests[4].has_corrupt_block = true;
    response.promised_indices = {6 * kDigestRangeBlocks + 1};
    response.range_digests.push_back({9});
  });
  EXPECT_EQ(request.value().range_numbers, (std::vector<uint32_t>{2, 4, 6, 16}));
}

TEST(TableComparisonTest, RequestsWholeTablesIfTheFloorRetainedRecordsOrManyRangesDiffer) {
  for (const std::optional<GetTableRequest>& request :
       {compare_replicas([](auto& response) { response.summary.version_floor = {1, 1}; }),
        compare_replicas([](auto& response) { response.summary.retained.digest = 1; }),
        compare_replicas([](auto& response) { response.range_digests.resize(11); })}) {
    EXPECT_EQ(request.value().block_count, kMaximumExtentBlocks);
    EXPECT_TRUE(request.value().range_numbers.empty());
  }
}

}  // namespace
}  // namespace evac::table_set_test
