#pragma once

#include <string>
#include <vector>

#include "health/health_sample.h"

namespace evac {

/// Everything that the scorer remembers about one disk. It is stored in the map, so it is a small
/// aggregate that base/codec.h can encode.
struct HealthHistory {
  HealthSample latest;
};

/// What the cluster knows about a disk besides its telemetry.
struct RiskContext {
  /// The other disks of the same model and firmware, and those of them that have failed or whose
  /// own telemetry is flagged.
  uint32_t batch_size = 0;
  uint32_t batch_failure_count = 0;
  /// The disk is much slower than the rest of the fleet.
  bool is_slow = false;
};

struct RiskAssessment {
  /// In 0..1.
  double risk = 0;
  /// The disk should be drained.
  bool is_flagged = false;
  /// One line for each contribution to `risk`, largest first.
  std::vector<std::string> reasons;
};

/// Adds a reading. It is called several times a second with mostly equal readings. Returns true if
/// `history` changed in a way that is worth a map commit. `faults` restarts at zero with the
/// server.
bool update_history(HealthHistory& history, const HealthSample& sample,
                    const ObservedFaults& faults);

/// Records an operator's `undrain`: the disk is not flagged again until its telemetry gets worse.
void acknowledge_history(HealthHistory& history);

RiskAssessment assess_risk(const HealthHistory& history, const RiskContext& context);

}  // namespace evac
