#pragma once

#include <array>

#include "map/health_sample.h"
#include "protocol/block.h"

namespace evac {

struct StoreUsage {
  static constexpr size_t kPositionalFieldCount = 3;

  uint64_t get_committed_bytes() const { return used_bytes + held_bytes; }
  /// Returns the highest committed bytes that `space_class` may reach.
  uint64_t get_limit(SpaceClass space_class) const {
    if (space_class != SpaceClass::lost_copy) return limit_bytes[std::to_underlying(space_class)];
    return limit_bytes[std::to_underlying(SpaceClass::repair)] + held_bytes;
  }
  /// Returns by how much the holds of reserved volumes overcommit the disk.
  uint64_t get_overcommitted_bytes() const {
    if (held_bytes == 0) return 0;
    return get_committed_bytes() - std::min(get_committed_bytes(), get_limit(SpaceClass::repair));
  }
  /// Returns the free space of clients below which a write needs a LeaseSpaceRequest. It exceeds
  /// the 32 MiB that one client can have in flight.
  uint64_t get_fullness_margin() const {
    return std::min(std::max(capacity_bytes / 100, 36 * kMiB),
                    get_limit(SpaceClass::client) / 3 * 2);
  }
  /// True if the disk is within the margin once it has `added_bytes` more.
  bool is_nearly_full(uint64_t added_bytes = 0) const {
    return get_committed_bytes() + added_bytes + get_fullness_margin() >
           get_limit(SpaceClass::client);
  }

  /// Size of the device.
  uint64_t capacity_bytes = 0;
  /// kBlockSize for each stored data block.
  uint64_t used_bytes = 0;
  /// Indexed by SpaceClass, up to `repair`.
  std::array<uint64_t, 3> limit_bytes{};
  /// What the extents of reserved volumes have not written yet.
  uint64_t held_bytes = 0;
  /// Trim records have brought the index to the size from which they are reclaimed urgently.
  bool is_index_filling = false;
  /// The trim records that snapshots retain take a quarter of the index.
  bool has_excess_retained_trims = false;
};

/// A disk is stalled once a device request has taken this long.
inline constexpr Duration kDeviceDeadline = 2500ms;
/// A disk with a lower service time is never slow.
inline constexpr Duration kMinimumSlowServiceTime = 40ms;

struct StoreStatistics {
  bool is_stalled() const { return service_time >= kDeviceDeadline; }

  ObservedFaults faults;
  /// The time that every recent device request has taken, or the oldest has been waiting, without
  /// queueing in the store. It reaches kDeviceDeadline only while the disk is stalled. Set in
  /// heartbeats.
  Duration service_time{};
  /// Client requests that are queued or executing.
  uint32_t client_queue_length = 0;
};

}  // namespace evac
