#pragma once

#include <span>

#include "map/health_history.h"

namespace evac {

/// What the cluster knows about a disk besides its telemetry.
struct RiskContext {
  /// The other disks of the same model and firmware, and those of them that have failed or whose
  /// own telemetry is flagged.
  uint32_t batch_size = 0;
  uint32_t batch_failure_count = 0;
  /// The disk is much slower than the rest of the fleet.
  bool is_slow = false;
};

/// Adds a reading. It is called several times a second with mostly equal readings. Returns true if
/// `history` changed in a way that is worth a map commit; otherwise the caller may discard the
/// change. `faults` restarts at zero with the server. `intervals` precede it.
bool update_history(HealthHistory& history, const HealthSample& sample,
                    const ObservedFaults& faults, std::span<const FaultInterval> intervals = {});

/// Records an operator's `undrain`: the disk is not flagged again until its telemetry gets worse.
void acknowledge_history(HealthHistory& history);

/// Only the evidence in `history` can flag a disk; `context` raises `risk` but never flags.
RiskAssessment assess_risk(const HealthHistory& history, const RiskContext& context);

}  // namespace evac
