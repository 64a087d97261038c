#include "disk/health/risk.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace evac::risk_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kDay = 24h;
constexpr Duration kReportInterval = 500ms;

class RiskTest : public testing::Test {
 protected:
  RiskTest() { report_sample(); }

  /// Like the controller, keeps only the changes that are worth a commit.
  bool report_sample(Duration elapsed = kReportInterval) {
    sample.time += elapsed;
    HealthHistory stored = decode_value<HealthHistory>(encode_value(history)).value();
    const bool has_changed = update_history(stored, sample, faults);
    if (has_changed) history = stored;
    return has_changed;
  }

  /// Returns the number of reports that asked for a commit.
  int report_errors(uint64_t& counter, uint64_t errors_per_report, int report_count) {
    int commit_count = 0;
    for (int index = 0; index < report_count; ++index) {
      counter += errors_per_report;
      commit_count += report_sample() ? 1 : 0;
    }
    return commit_count;
  }

  RiskAssessment assess_disk(const RiskContext& context = {}) const {
    return assess_risk(history, context);
  }
  bool is_flagged() const { return assess_disk().is_flagged; }

  HealthSample sample{.time = WallTime(20000 * kDay),
                      .model = "model",
                      .firmware = "firmware",
                      .reallocated_sectors = 0,
                      .uncorrectable_errors = 0,
                      .pending_sectors = 0,
                      .offline_uncorrectable_sectors = 0,
                      .alarms = 0};
  ObservedFaults faults;
  HealthHistory history;
};

TEST_F(RiskTest, LevelCountersFlagAtTheirLimitsAndEndAnUndrainWhenTheyRise) {
  const std::array<uint64_t, kLevelCounterCount> limits = {260, 21, 3, 80};
  const HealthHistory clean = history;
  for (size_t index = 0; index < kLevelCounterCount; ++index) {
    SCOPED_TRACE(kLevelCounters[index].name);
    history = clean;
    std::optional<uint64_t>& level = sample.*kLevelCounters[index].field;
    level = limits[index] - 1;
    report_sample();
    EXPECT_FALSE(is_flagged());
    EXPECT_GT(assess_disk().risk, 0.2);
    EXPECT_THAT(assess_disk().reasons, ElementsAre(HasSubstr(kLevelCounters[index].name)));
    level = limits[index];
    report_sample();
    EXPECT_TRUE(is_flagged());
    acknowledge_history(history);
    report_sample();
    EXPECT_FALSE(is_flagged());
    level = limits[index] + 1;
    report_sample();
    EXPECT_TRUE(is_flagged());
    level.reset();
  }
}

TEST_F(RiskTest, CleanDiskHasLowRiskAndNeedsNoCommit) {
  EXPECT_FALSE(report_sample(kDay));
  EXPECT_LT(assess_disk().risk, 0.02);
  EXPECT_TRUE(assess_disk().reasons.empty());
}

TEST_F(RiskTest, MissingTelemetryIsUnknownAndNotHealthy) {
  const RiskAssessment unknown = assess_risk({}, {});
  EXPECT_GT(unknown.risk, assess_disk().risk);
  EXPECT_FALSE(unknown.is_flagged);
  EXPECT_THAT(unknown.reasons, ElementsAre(HasSubstr("unknown")));
}

TEST_F(RiskTest, FailedReadingNeitherErasesEvidenceNorCountsAsGrowth) {
  sample.reallocated_sectors = 100;
  history = {};
  report_sample();
  const double known_risk = assess_disk().risk;
  EXPECT_TRUE(update_history(history, {.time = sample.time}, {}));
  EXPECT_GT(assess_disk().risk, known_risk);
  EXPECT_EQ(history.latest.firmware, "firmware");
  report_sample();
  EXPECT_EQ(assess_disk().risk, known_risk);
}

TEST_F(RiskTest, GrowthFlagsLevelThatWouldNotFlagByItself) {
  sample.reallocated_sectors = 100;
  EXPECT_TRUE(report_sample());
  EXPECT_TRUE(is_flagged());
  history = {};
  report_sample();
  EXPECT_FALSE(is_flagged());
}

TEST_F(RiskTest, StoredRiskDecaysWithOneCommitPerDay) {
  sample.reallocated_sectors = 8;
  report_sample();
  const double initial_risk = assess_disk().risk;
  int commit_count = 0;
  for (int hour = 0; hour < 30 * 24; ++hour) commit_count += report_sample(1h) ? 1 : 0;
  EXPECT_LE(commit_count, 30);
  EXPECT_LT(assess_disk().risk, initial_risk / 2);
}

TEST_F(RiskTest, SingleMediaDefectDoesNotFlag) {
  sample.pending_sectors = sample.offline_uncorrectable_sectors = 8;
  report_sample();
  EXPECT_FALSE(is_flagged());
  EXPECT_GT(assess_disk().risk, 0.1);
}

TEST_F(RiskTest, EachCounterAndAlarmCanFlagAlone) {
  for (const MediaCounter& counter : kMediaCounters) {
    HealthHistory single;
    HealthSample reading;
    reading.*counter.field = 300;
    update_history(single, reading, {});
    EXPECT_TRUE(assess_risk(single, {}).is_flagged) << counter.name;
  }
  sample.alarms = kMemoryBackupFailed;
  EXPECT_TRUE(report_sample());
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, OscillatingPendingSectorsDoNotClearFlag) {
  for (int day = 0; day < 60; ++day) {
    sample.pending_sectors = day % 2 == 0 ? 100 : 0;
    report_sample(kDay);
    ASSERT_TRUE(is_flagged()) << "day=" << day;
    ASSERT_GE(assess_disk().risk, kFlagRisk);
  }
  report_sample(365 * kDay);
  report_sample(8 * kDay);
  EXPECT_FALSE(is_flagged());
}

TEST_F(RiskTest, SustainedErrorsOfEachKindFlagWithinFiveSeconds) {
  for (uint64_t* counter : {&faults.read_errors, &faults.write_errors, &faults.checksum_errors}) {
    history = {};
    faults = {};
    report_errors(*counter, 1, 10);
    EXPECT_TRUE(is_flagged());
  }
}

TEST_F(RiskTest, ErrorBurstRaisesRiskWithoutFlagging) {
  const double clean_risk = assess_disk().risk;
  report_errors(faults.read_errors, 5000, 2);
  report_errors(faults.read_errors, 0, 100);
  EXPECT_FALSE(is_flagged());
  EXPECT_GT(assess_disk().risk, clean_risk);
}

TEST_F(RiskTest, WeeklyErrorsDoNotAccumulate) {
  for (int week = 0; week < 100; ++week) {
    faults.read_errors += 20;
    report_sample(7 * kDay);
    ASSERT_FALSE(is_flagged());
  }
}

TEST_F(RiskTest, SustainedErrorsNeedFewCommits) {
  EXPECT_LE(report_errors(faults.write_errors, 10, 10000), 25);
}

TEST_F(RiskTest, ErrorsAccumulateAcrossServerRestart) {
  report_errors(faults.read_errors, 100, 3);
  faults = {};
  report_sample();
  ASSERT_FALSE(is_flagged());
  report_errors(faults.read_errors, 1, 4);
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, ErrorsFlagAfterClockMovesBackward) {
  report_errors(faults.read_errors, 1, 1);
  report_sample(-365 * kDay);
  report_errors(faults.read_errors, 1, 10);
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, ContextRaisesRiskButNeverFlags) {
  const double clean_risk = assess_disk().risk;
  EXPECT_GT(assess_disk({.is_slow = true}).risk, clean_risk);
  EXPECT_GT(assess_disk({.batch_size = 400, .batch_failure_count = 50}).risk, 0.3);
  EXPECT_EQ(assess_disk({.batch_size = 400, .batch_failure_count = 6}).risk, clean_risk);
  EXPECT_EQ(assess_disk({.batch_size = 2, .batch_failure_count = 1}).risk, clean_risk);
  const RiskAssessment worst =
      assess_disk({.batch_size = 400, .batch_failure_count = 400, .is_slow = true});
  EXPECT_FALSE(worst.is_flagged);
  EXPECT_LT(worst.risk, kFlagRisk);
  EXPECT_THAT(worst.reasons, ElementsAre(HasSubstr("firmware batch"), HasSubstr("slower")));
}

class AcknowledgementTest : public RiskTest {
 protected:
  AcknowledgementTest() {
    sample.reallocated_sectors = 500;
    sample.pending_sectors = 40;
    report_sample();
    EXPECT_TRUE(is_flagged());
    acknowledge_history(history);
  }
};

TEST_F(AcknowledgementTest, HoldsWhileTelemetryIsNoWorse) {
  for (const uint64_t pending_sectors : {40, 0, 40}) {
    sample.pending_sectors = pending_sectors;
    report_sample(30 * kDay);
    EXPECT_FALSE(is_flagged());
  }
  report_errors(faults.read_errors, 50, 1);
  EXPECT_FALSE(is_flagged());
  EXPECT_GT(assess_disk().risk, kFlagRisk);
}

TEST_F(AcknowledgementTest, EndsWhenCounterGrows) {
  sample.reallocated_sectors = 501;
  EXPECT_TRUE(report_sample());
  EXPECT_TRUE(is_flagged());
}

TEST_F(AcknowledgementTest, EndsOnNewAlarm) {
  sample.alarms = kSelfAssessmentFailed;
  report_sample();
  EXPECT_TRUE(is_flagged());
}

TEST_F(AcknowledgementTest, EndsOnSustainedErrors) {
  report_errors(faults.checksum_errors, 1, 10);
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, AcknowledgementCoversEarlierErrorsOnly) {
  report_errors(faults.read_errors, 10, 20);
  acknowledge_history(history);
  report_errors(faults.read_errors, 0, 20);
  EXPECT_FALSE(is_flagged());
  report_errors(faults.read_errors, 10, 10);
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, AlarmFlagsAgainAfterAcknowledgementAndRecovery) {
  sample.alarms = kReadOnly;
  report_sample();
  acknowledge_history(history);
  sample.alarms = 0;
  report_sample();
  sample.alarms = kReadOnly;
  report_sample();
  EXPECT_TRUE(is_flagged());
}

TEST_F(RiskTest, ExtremeCountersGiveValidRiskAndSmallHistory) {
  for (const MediaCounter& counter : kMediaCounters) sample.*counter.field = UINT64_MAX;
  faults = {UINT64_MAX, UINT64_MAX, UINT64_MAX};
  report_sample();
  EXPECT_DOUBLE_EQ(assess_disk().risk, 1);
  acknowledge_history(history);
  EXPECT_LT(encode_value(history).size(), 256);
}

}  // namespace
}  // namespace evac::risk_test
