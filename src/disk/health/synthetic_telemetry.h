#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "map/health_sample.h"

/// Telemetry of simulated disks, calibrated to Backblaze Drive Stats; see
/// docs/reference/risk-score.md.
namespace evac {

/// Returns the telemetry of the simulated disk identified by `seed`. Apart from its `time` field,
/// it depends only on `seed` and `degradation_level`. Level 0 is a healthy disk, which is never
/// flagged. Level 1 and above is flagged at once, and each level is worse than the one before.
HealthSample generate_health_sample(uint64_t seed, uint32_t degradation_level, WallTime time);

/// The remaining life of one drive of a fleet that is in service on day 0. As in a real fleet, some
/// drives fail without warning and some show errors but keep working.
class DriveLifetime {
 public:
  static constexpr double kAnnualFailureRate = 0.0157;

  /// `failure_day` overrides the random day of failure, as for a firmware defect.
  explicit DriveLifetime(uint64_t seed, std::optional<double> failure_day = {});

  double get_failure_day() const { return failure_day_; }
  /// Returns the telemetry on `day`, stamped with `time`. A failed drive has none.
  HealthSample generate_sample(double day, WallTime time) const;

 private:
  using Counters = std::array<uint64_t, kMediaCounterCount>;

  uint64_t seed_;
  double failure_day_;
  /// The counters grow from `onset_day_` and reach `failure_counters_` on `failure_day_`.
  double onset_day_;
  Counters failure_counters_{};
  /// Errors unrelated to the failure, which all appear on `defect_day_`.
  double defect_day_;
  Counters defect_counters_{};
};

}  // namespace evac
