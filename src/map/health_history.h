#pragma once

#include <array>
#include <string>
#include <vector>

#include "map/health_sample.h"

namespace evac {

/// The lowest risk of a flagged disk. A disk that is not flagged has a lower risk, unless an
/// operator has acknowledged it.
inline constexpr double kFlagRisk = 0.5;

/// Recent faults that the cluster has observed. Both counts decay exponentially.
struct FaultHistory {
  /// The last value passed to update_history, from which the next increase is computed.
  ObservedFaults reported;
  double error_count = 0;
  /// The number of one-second intervals with an error, and the start of the last one.
  double interval_count = 0;
  WallTime interval_start;
};

/// The telemetry at the time of an operator's `undrain`.
struct Acknowledgement {
  static constexpr size_t kPositionalFieldCount = 2;

  /// Indexed like kMediaCounters.
  std::array<uint64_t, kMediaCounterCount> counters{};
  uint8_t alarms = 0;
  /// Indexed like kLevelCounters.
  std::array<uint64_t, kLevelCounterCount> levels{};
};

/// Everything that the scorer remembers about one disk. It is stored in the map, so it is a small
/// aggregate that base/codec.h can encode.
struct HealthHistory {
  /// The last known value of each field. A failed reading does not erase evidence.
  HealthSample latest;
  /// The last reading had telemetry.
  bool has_current_telemetry = false;
  /// The exponentially decayed sum of each counter's increases, indexed like kMediaCounters.
  std::array<double, kMediaCounterCount> growth{};
  FaultHistory faults;
  /// The disk's own evidence has reached the threshold and the disk has not since recovered.
  bool is_flagged = false;
  /// When the evidence of a flagged disk fell far below the threshold.
  std::optional<WallTime> recovery_start;
  std::optional<Acknowledgement> acknowledgement;
};

struct RiskAssessment {
  /// In 0..1.
  double risk = 0;
  /// The disk should be drained.
  bool is_flagged = false;
  /// One line for each contribution to `risk`, largest first.
  std::vector<std::string> reasons;
};

}  // namespace evac
