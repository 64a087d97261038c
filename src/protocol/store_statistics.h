#pragma once

#include <array>

#include "map/health_sample.h"

namespace evac {

struct StoreUsage {
  /// Size of the device.
  uint64_t capacity_bytes = 0;
  /// kBlockSize for each stored data block.
  uint64_t used_bytes = 0;
  /// Indexed by SpaceClass: the highest `used_bytes` that the class may reach.
  std::array<uint64_t, 3> limit_bytes{};
};

struct StoreStatistics {
  ObservedFaults faults;
  /// Recent time that the device took for one request, without queueing in the store. Includes the
  /// age of the oldest incomplete request, so it also grows while the device hangs.
  Duration service_time{};
  /// Client requests that are queued or executing.
  uint32_t client_queue_length = 0;
};

}  // namespace evac
