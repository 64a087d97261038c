#pragma once

#include <cstdint>

#include "health/health_sample.h"

namespace evac {

/// Returns the telemetry of the simulated disk identified by `seed`, which depends only on the
/// arguments. `degradation_level` 0 is a healthy disk, which is never flagged. Level 1 and above is
/// flagged, and each level is worse than the one before.
HealthSample generate_health_sample(uint64_t seed, uint32_t degradation_level, WallTime time);

}  // namespace evac
