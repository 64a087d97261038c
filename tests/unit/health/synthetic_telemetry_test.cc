#include "disk/health/synthetic_telemetry.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "disk/health/risk.h"

namespace evac::synthetic_telemetry_test {
namespace {

constexpr uint64_t kSeedCount = 2000;

bool report_level(HealthHistory& history, uint64_t seed, uint32_t level) {
  update_history(history, generate_health_sample(seed, level, history.latest.time + 500ms), {});
  return assess_risk(history, {}).is_flagged;
}

HealthSample generate_daily_sample(const DriveLifetime& lifetime, int day) {
  return lifetime.generate_sample(day, WallTime(std::chrono::days(day)));
}

bool has_nonzero_counter(const HealthSample& sample) {
  return std::ranges::any_of(
      kMediaCounters, [&](const MediaCounter& counter) { return sample.*counter.field > 0U; });
}

/// Scores the days from 0 to `last_day`.
bool is_ever_flagged(const DriveLifetime& lifetime, int last_day) {
  HealthHistory history;
  for (int day = 0; day <= last_day && !history.is_flagged; ++day) {
    update_history(history, generate_daily_sample(lifetime, day), {});
  }
  return history.is_flagged;
}

template <typename Predicate>
double measure_fraction(uint64_t drive_count, std::optional<double> failure_day,
                        Predicate predicate) {
  double match_count = 0;
  for (uint64_t seed = 0; seed < drive_count; ++seed) {
    match_count += predicate(DriveLifetime(seed, failure_day)) ? 1 : 0;
  }
  return match_count / static_cast<double>(drive_count);
}

TEST(SyntheticTelemetryTest, LevelDecidesFlagWithoutHistoryAndIsConstantInTime) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    for (const uint32_t level : {0U, 1U, 2U, UINT32_MAX}) {
      HealthHistory history;
      ASSERT_EQ(report_level(history, seed, level), level > 0) << "seed=" << seed;
      ASSERT_FALSE(
          update_history(history, generate_health_sample(seed, level, WallTime(9000h)), {}));
    }
  }
}

TEST(SyntheticTelemetryTest, DegradingAfterAcknowledgementFlagsAgainWithOrWithoutHealing) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    HealthHistory history;
    ASSERT_FALSE(report_level(history, seed, 0));
    ASSERT_TRUE(report_level(history, seed, 1));
    acknowledge_history(history);
    ASSERT_FALSE(report_level(history, seed, 1));
    ASSERT_FALSE(report_level(history, seed, 0));
    ASSERT_LT(assess_risk(history, {}).risk, 0.02);
    ASSERT_TRUE(report_level(history, seed, 1));
    acknowledge_history(history);
    ASSERT_TRUE(report_level(history, seed, 2));
    ASSERT_FALSE(report_level(history, seed, 0));
  }
}

TEST(DriveLifetimeTest, MatchesPublishedFailureRateAndPrevalenceInWorkingDrives) {
  EXPECT_NEAR(
      measure_fraction(200000, {}, [](const auto& drive) { return drive.get_failure_day() < 365; }),
      0.0157, 0.001);
  EXPECT_NEAR(measure_fraction(100000, {},
                               [](const auto& drive) {
                                 return has_nonzero_counter(generate_daily_sample(drive, 0));
                               }),
              0.042, 0.004);
}

TEST(DriveLifetimeTest, MatchesPublishedWarningTimes) {
  for (const auto& [day, expected_fraction] : {std::pair{0, 0.60}, {22, 0.70}, {29, 0.78}}) {
    const auto has_warning = [&](const DriveLifetime& drive) {
      return has_nonzero_counter(generate_daily_sample(drive, day));
    };
    EXPECT_NEAR(measure_fraction(20000, 29, has_warning), expected_fraction, 0.02) << day;
  }
}

TEST(DriveLifetimeTest, MatchesPublishedMediansAtFailure) {
  for (const auto& [index, expected_median] : {std::pair{0, 400.0}, {1, 58.0}, {2, 40.0}}) {
    std::vector<uint64_t> values;
    for (uint64_t seed = 0; seed < 20000; ++seed) {
      const HealthSample sample = generate_daily_sample(DriveLifetime(seed, 29), 29);
      if (const uint64_t value = *(sample.*kMediaCounters[index].field)) values.push_back(value);
    }
    std::ranges::sort(values);
    EXPECT_NEAR(values[values.size() / 2], expected_median, 0.2 * expected_median);
  }
}

TEST(DriveLifetimeTest, ScorerHasRealisticDetectionAndFalseAlarms) {
  const double detection =
      measure_fraction(10000, 29, [](const auto& drive) { return is_ever_flagged(drive, 28); });
  const double false_alarms = measure_fraction(50000, {}, [](const auto& drive) {
    return drive.get_failure_day() > 30 && is_ever_flagged(drive, 0);
  });
  EXPECT_GT(detection, 0.55);
  EXPECT_LT(detection, 0.65);
  EXPECT_GT(false_alarms, 0.003);
  EXPECT_LT(false_alarms, 0.01);
}

TEST(DriveLifetimeTest, FailedDriveHasNoTelemetry) {
  EXPECT_FALSE(generate_daily_sample(DriveLifetime(1, 10), 11).has_telemetry());
}

}  // namespace
}  // namespace evac::synthetic_telemetry_test
