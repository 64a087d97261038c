#include "health/synthetic_telemetry.h"

#include <fmt/core.h>

#include "base/random.h"

namespace evac {

HealthSample generate_health_sample(uint64_t seed, uint32_t degradation_level, WallTime time) {
  Random random(seed);
  return {.time = time,
          .model = "EVAC-SIM",
          .firmware = fmt::format("SIM{}", random.draw_below(4) + 1),
          .reallocated_sectors = degradation_level * (300 + random.draw_below(200)),
          .uncorrectable_errors = degradation_level * random.draw_below(100),
          .pending_sectors = degradation_level * random.draw_below(80),
          .offline_uncorrectable_sectors = degradation_level * random.draw_below(160),
          .alarms = 0};
}

}  // namespace evac
