#include "controller/fleet/disk_risk.h"

#include <gtest/gtest.h>

namespace evac::disk_risk_test {
namespace {

/// True if the last of `scores`, pushed after `undrain` has overruled `acknowledged`, flags a disk.
bool is_flagged_after(double acknowledged, std::initializer_list<double> scores) {
  DiskRecord record{.external_risk = acknowledged, .acknowledged_external_risk = acknowledged};
  for (const double score : scores) set_external_risk(record, score);
  return assess_disk(record, {}).is_flagged;
}

TEST(DiskRiskTest, OverruledExternalScoreNamesTheUndrain) {
  DiskRecord record{.external_risk = 1, .acknowledged_external_risk = 1};
  set_external_risk(record, 0.95);
  EXPECT_EQ(assess_disk(record, {}).reasons.at(0), "external score 0.95 (overruled by `undrain`)");
  EXPECT_TRUE(is_telemetry_overruled(record));
  set_external_risk(record, 0.2);
  EXPECT_EQ(assess_disk(record, {}).reasons.at(0), "external score 0.20 (drains at 0.50)");
  EXPECT_FALSE(is_telemetry_overruled(record));
}

TEST(DiskRiskTest, OnlySignificantlyWorseScoreOverridesUndrain) {
  EXPECT_FALSE(is_flagged_after(0.7, {0.7, 0.701, 0.75, 0.79}));
  EXPECT_TRUE(is_flagged_after(0.7, {0.75, 0.8}));
  EXPECT_TRUE(is_flagged_after(0.7, {0.1, 0.6}));
}

TEST(DiskRiskTest, ScoreOfOneCanStartADrainAfterItWasOverruled) {
  EXPECT_FALSE(is_flagged_after(1, {}));
  EXPECT_TRUE(is_flagged_after(1, {1}));
}

TEST(DiskRiskTest, WithdrawalEndsOnlyTheDrainThatTheScoreAloneCallsFor) {
  const auto is_cancelled = [](DrainCause cause, bool has_bad_telemetry,
                               std::optional<double> score) {
    DiskRecord record{
        .drain_cause = cause, .health = {.is_flagged = has_bad_telemetry}, .external_risk = 0.9};
    set_external_risk(record, score);
    return !record.is_flagged();
  };
  EXPECT_TRUE(is_cancelled(DrainCause::risk_score, false, std::nullopt));
  EXPECT_TRUE(is_cancelled(DrainCause::risk_score, false, 0.4));
  EXPECT_FALSE(is_cancelled(DrainCause::risk_score, false, 0.49));
  EXPECT_FALSE(is_cancelled(DrainCause::risk_score, true, std::nullopt));
  EXPECT_FALSE(is_cancelled(DrainCause::operator_order, false, std::nullopt));
}

}  // namespace
}  // namespace evac::disk_risk_test
