#include "disk/health/synthetic_telemetry.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/random.h"
#include "disk/health/evidence.h"

namespace evac {
namespace {

using Counters = std::array<uint64_t, kMediaCounterCount>;

constexpr uint64_t kFirmwareCount = 4;
constexpr double kDaysPerYear = 365;
constexpr double kMaximumCounter = 65535;

struct LogNormal {
  double median;
  /// The standard deviation of the logarithm.
  double sigma;
};

/// The distribution of one counter among the drives that have any nonzero counter.
struct CounterDistribution {
  double nonzero_probability;
  LogNormal value;
};

/// Reallocated sectors, uncorrectable errors and pending sectors.
using CounterDistributions = std::array<CounterDistribution, 3>;

/// Mixed with the weak warnings, these give the medians at failure: 400, 58 and 40.
constexpr CounterDistributions kFailureDistributions = {
    {{0.72, {2200, 2.6}}, {0.75, {70, 1.5}}, {0.78, {60, 2.7}}}};
constexpr CounterDistributions kDefectDistributions = {
    {{0.8, {14, 2.0}}, {0.23, {3, 0.7}}, {0.21, {8, 0.45}}}};
/// The probability that a drive also reports its pending sectors as offline uncorrectable.
constexpr double kOfflineProbability = 0.76;

/// Some counter is nonzero on 78% of drives at failure, 70% a week before and 60% 29 days before.
constexpr double kWarningProbability = 0.77;
/// The fraction of warnings that look like the defects of a working drive.
constexpr double kWeakWarningProbability = 0.28;
constexpr LogNormal kWarningDays = {200, 2.6};
constexpr double kMaximumWarningDays = 365;
/// A counter has half of its final value this many days before the failure.
constexpr double kHalfValueDays = 9;

/// With the drives that are about to fail, 4.2% of working drives have a nonzero counter on day 0.
constexpr double kInitialDefectProbability = 0.035;
/// An assumption: the initial defects accumulated over three years.
constexpr double kAnnualDefectRate = kInitialDefectProbability / 3;

/// The standard library's distributions differ between implementations, and a seed must not.
double draw_exponential(Random& random) { return -std::log1p(-random.draw_fraction()); }

double draw_log_normal(Random& random, LogNormal distribution) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
  return distribution.median * std::exp(distribution.sigma * normal);
}

/// At least one of the returned counters is nonzero.
Counters draw_counters(Random& random, const CounterDistributions& distributions) {
  Counters counters{};
  while (counters == Counters{}) {
    for (size_t index = 0; index < distributions.size(); ++index) {
      if (!random.draw_bool(distributions[index].nonzero_probability)) continue;
      const double value = draw_log_normal(random, distributions[index].value);
      counters[index] = static_cast<uint64_t>(std::clamp(std::round(value), 1.0, kMaximumCounter));
    }
  }
  if (random.draw_bool(kOfflineProbability)) counters[3] = counters[2];
  return counters;
}

HealthSample make_empty_sample(uint64_t seed, WallTime time) {
  return {.time = time,
          .model = "EVAC-SIM",
          .firmware = fmt::format("SIM{}", mix_bits(seed) % kFirmwareCount + 1)};
}

HealthSample make_sample(uint64_t seed, const Counters& counters, WallTime time) {
  HealthSample sample = make_empty_sample(seed, time);
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    sample.*kMediaCounters[index].field = counters[index];
  }
  sample.alarms = 0;
  return sample;
}

/// Draws the final counters of a failing drive that the scorer flags without any history. It has
/// reallocated sectors, so that the scorer recognizes a return to level 0 as a counter reset.
Counters draw_flagged_counters(uint64_t seed) {
  Random random(seed);
  while (true) {
    const Counters counters = draw_counters(random, kFailureDistributions);
    const HealthHistory history{.latest = make_sample(seed, counters, {})};
    if (counters[0] >= 2 && compute_media_evidence(history) >= 1) return counters;
  }
}

}  // namespace

HealthSample generate_health_sample(uint64_t seed, uint32_t degradation_level, WallTime time) {
  Counters counters = degradation_level > 0 ? draw_flagged_counters(seed) : Counters{};
  for (uint64_t& counter : counters) counter *= degradation_level;
  return make_sample(seed, counters, time);
}

DriveLifetime::DriveLifetime(uint64_t seed, std::optional<double> failure_day) : seed_(seed) {
  Random random(seed);
  failure_day_ = failure_day.value_or(draw_exponential(random) * kDaysPerYear / kAnnualFailureRate);
  onset_day_ = failure_day_ - std::min(draw_log_normal(random, kWarningDays), kMaximumWarningDays);
  if (random.draw_bool(kWarningProbability)) {
    const bool is_weak = random.draw_bool(kWeakWarningProbability);
    failure_counters_ =
        draw_counters(random, is_weak ? kDefectDistributions : kFailureDistributions);
  }
  defect_day_ = random.draw_bool(kInitialDefectProbability)
                    ? 0
                    : draw_exponential(random) * kDaysPerYear / kAnnualDefectRate;
  defect_counters_ = draw_counters(random, kDefectDistributions);
}

HealthSample DriveLifetime::generate_sample(double day, WallTime time) const {
  if (day > failure_day_) return make_empty_sample(seed_, time);
  Counters counters = day >= defect_day_ ? defect_counters_ : Counters{};
  if (day > onset_day_) {
    const double progress = (day - onset_day_) / (failure_day_ - onset_day_);
    const double fraction = progress / (1 + std::pow((failure_day_ - day) / kHalfValueDays, 1.5));
    for (size_t index = 0; index < kMediaCounterCount; ++index) {
      counters[index] += static_cast<uint64_t>(
          std::ceil(fraction * static_cast<double>(failure_counters_[index])));
    }
  }
  return make_sample(seed_, counters, time);
}

}  // namespace evac
