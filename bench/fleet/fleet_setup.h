#pragma once

#include "fleet/model_cluster.h"

namespace evac::fleet {

/// The batch that is bought last, and that a storm strikes.
inline constexpr const char* kNewestFirmware = "FW0";

struct FleetOptions {
  uint32_t server_count = 600;
  double data_petabytes = 4;
  double disk_terabytes = 4;
  uint32_t extent_gibibytes = 1;
  uint32_t firmware_count = 10;
  /// How the newest batch gets its data: "none" (with the others), "rebalancing" or "volumes".
  std::string growth = "none";
  /// Files with the disks of every extent, which carry a placement between runs and versions.
  std::string load_path;
  std::string save_path;
};

/// Starts the servers and places the data.
Result<void> set_up_fleet(ModelCluster& cluster, const FleetOptions& options);

}  // namespace evac::fleet
