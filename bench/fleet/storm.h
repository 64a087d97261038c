#pragma once

#include <nlohmann/json.hpp>

#include "fleet/model_cluster.h"

namespace evac::fleet {

/// See `simulate_fleet --help`.
struct StormOptions {
  size_t flagged_count = 400;
  size_t unflagged_count = 0;
  size_t independent_count = 0;
  std::string disk_order = "random";
  double onset_minutes = 0;
  std::optional<double> death_minutes;
  double hang_share = 0;
  double end_minutes = 1e6;
  double copy_megabytes = 16;
  double critical_megabytes = 58;
  double link_megabytes = 1000;
  double speedup = 20;
};

/// Flags and destroys disks, and runs until their data has moved. All figures are counted from the
/// committed map and the disk model, independently of the controller's status.
Result<nlohmann::ordered_json> run_storm(ModelCluster& cluster, const StormOptions& options,
                                         uint64_t seed);

}  // namespace evac::fleet
