#include "tools/loadgen/access_pattern.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace evac::bench::access_pattern_test {
namespace {

constexpr size_t kUnitCount = 60;
constexpr int kDrawCount = 300000;

std::vector<double> measure_shares(const Workload& workload) {
  AccessPattern pattern(workload, kUnitCount);
  Random random(1);
  std::vector<double> shares(kUnitCount);
  for (int draw = 0; draw < kDrawCount; ++draw) {
    shares.at(pattern.draw_unit(random)) += 1.0 / kDrawCount;
  }
  return shares;
}

TEST(AccessPatternTest, ZipfMatchesItsDefinition) {
  for (const double exponent : {0.5, 0.99, 1.0, 1.5}) {
    std::vector<double> shares = measure_shares({.zipf_exponent = exponent});
    std::ranges::sort(shares, std::greater());
    double weight_sum = 0;
    for (size_t rank = 1; rank <= kUnitCount; ++rank) weight_sum += std::pow(rank, -exponent);
    for (size_t rank = 1; rank <= kUnitCount; ++rank) {
      const double expected = std::pow(rank, -exponent) / weight_sum;
      EXPECT_NEAR(shares[rank - 1], expected, 5 * std::sqrt(expected / kDrawCount))
          << "exponent=" << exponent << " rank=" << rank;
    }
  }
}

TEST(AccessPatternTest, HotUnitsReceiveTheirShare) {
  const std::vector<double> shares =
      measure_shares({.pattern = Pattern::hot, .hot_count = 2, .hot_share = 0.8});
  EXPECT_NEAR(shares[1], 0.4 + 0.2 / kUnitCount, 0.005);
  EXPECT_NEAR(shares[2], 0.2 / kUnitCount, 0.001);
}

TEST(AccessPatternTest, HandlesVolumeOfOneUnit) {
  Random random(1);
  for (const Pattern kind : {Pattern::uniform, Pattern::zipf, Pattern::sequential, Pattern::hot}) {
    AccessPattern pattern({.pattern = kind, .hot_count = 5}, 1);
    for (int draw = 0; draw < 100; ++draw) ASSERT_EQ(pattern.draw_unit(random), 0);
  }
}

}  // namespace
}  // namespace evac::bench::access_pattern_test
