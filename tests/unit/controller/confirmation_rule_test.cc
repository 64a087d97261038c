#include "controller/recovery/confirmation_rule.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace evac::confirmation_rule_test {
namespace {

/// `silent_counts` has the number of silent servers in each rack.
bool is_confirmed_without(size_t server_count, const std::vector<size_t>& silent_counts,
                          bool do_write_sets_span_racks = true) {
  ConfirmationTally tally{.do_write_sets_span_racks = do_write_sets_span_racks};
  for (size_t rack = 0; rack < silent_counts.size(); ++rack) {
    for (size_t index = 0; index < silent_counts[rack]; ++index) {
      tally.silent_servers[fmt::format("server-{}-{}", rack, index)] = fmt::format("rack-{}", rack);
    }
  }
  tally.confirming_count = server_count - tally.silent_servers.size();
  return is_history_confirmed(tally);
}

TEST(ConfirmationRuleTest, ToleratesTwoSilentServersButNotThreeInSeveralRacks) {
  EXPECT_TRUE(is_confirmed_without(7, {1, 1}));
  EXPECT_FALSE(is_confirmed_without(7, {1, 1, 1}));
  EXPECT_FALSE(is_confirmed_without(49, {2, 1}));
}

TEST(ConfirmationRuleTest, ToleratesOneRackOnlyIfNoWriteSetCanLieInIt) {
  EXPECT_TRUE(is_confirmed_without(12, {4}));
  EXPECT_FALSE(is_confirmed_without(12, {4, 1}));
  EXPECT_FALSE(is_confirmed_without(12, {4}, /*do_write_sets_span_racks=*/false));
}

TEST(ConfirmationRuleTest, LargeSiteToleratesNoServersThatCanHoldAWriteSet) {
  EXPECT_TRUE(is_confirmed_without(600, {20}));
  EXPECT_TRUE(is_confirmed_without(600, {1, 1}));
  EXPECT_FALSE(is_confirmed_without(600, {20, 1}));
  EXPECT_FALSE(is_confirmed_without(600, {1, 1, 1}));
  EXPECT_FALSE(is_confirmed_without(600, {3}, /*do_write_sets_span_racks=*/false));
}

TEST(ConfirmationRuleTest, NeverAcceptsAMinority) {
  EXPECT_FALSE(is_confirmed_without(3, {1, 1}));
  EXPECT_TRUE(is_confirmed_without(4, {1, 1}));
  EXPECT_FALSE(is_confirmed_without(8, {5}));
}

}  // namespace
}  // namespace evac::confirmation_rule_test
