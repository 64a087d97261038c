#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace evac::simulation {

struct ScenarioResult {
  /// The first violated check.
  std::optional<std::string> failure;
  uint64_t trace_hash = 0;
  uint64_t request_count = 0;
  uint64_t cutover_count = 0;
  uint64_t floor_count = 0;
  uint64_t migration_count = 0;
  uint64_t snapshot_count = 0;
  /// The writes that have timed out after the faults, beside a saturated disk.
  uint64_t saturation_timeout_count = 0;
  uint64_t virtual_milliseconds = 0;
};

/// Runs the cluster, clients, operator and faults of `seed`, and all checks; see
/// docs/development/simulation.md.
ScenarioResult run_scenario(uint64_t seed);

}  // namespace evac::simulation
