#include <gtest/gtest.h>

#include <map>
#include <set>

#include "map/extent_entry.h"
#include "map/record_copies.h"

namespace evac::disk_grouping_test {
namespace {

TEST(DiskGroupingTest, EachGroupSpansThreeServersThatReceiveDisksInTurn) {
  constexpr uint32_t kGroupSize = 32;
  for (uint32_t group_count = 2; group_count <= 256; group_count *= 2) {
    for (uint32_t server_count = kReplicaCount; server_count <= 128; ++server_count) {
      const DiskGrouping grouping{group_count, true};
      std::map<uint32_t, std::set<uint32_t>> servers_by_group;
      for (uint32_t number = 1; number <= kGroupSize * group_count; ++number) {
        servers_by_group[grouping.get_group(DiskId{number})].insert(number % server_count);
      }
      for (const auto& [group, servers] : servers_by_group) {
        ASSERT_GE(servers.size(), kReplicaCount)
            << "group_count=" << group_count << " server_count=" << server_count;
      }
    }
  }
}

}  // namespace
}  // namespace evac::disk_grouping_test
