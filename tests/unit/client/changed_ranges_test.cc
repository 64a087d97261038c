#include "client/changed_ranges.h"

#include <gtest/gtest.h>

namespace evac::changed_ranges_test {
namespace {

TEST(ChangedRangesTest, SourceDecidesWhetherAnOverlapIsZero) {
  EXPECT_EQ(merge_changed_ranges({{10, 10, true}}, {{0, 15, false}, {18, 7, true}}, 100),
            (ChangedRanges{{0, 10, false}, {10, 10, true}, {20, 5, false}}));
}

TEST(ChangedRangesTest, TargetChangesAfterTheEndOfTheSourceBecomeZeros) {
  EXPECT_EQ(merge_changed_ranges({{0, 5, false}}, {{5, 45, false}, {70, 5, false}}, 20),
            (ChangedRanges{{0, 20, false}, {20, 30, true}, {70, 5, true}}));
}

}  // namespace
}  // namespace evac::changed_ranges_test
