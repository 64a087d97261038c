#pragma once

#include <algorithm>
#include <map>

#include "runtime/runtime.h"

namespace evac {

/// Estimates the wall clocks of the controllers, which decide when a write fence may overtake the
/// version of a shared write.
class ClusterClock {
 public:
  /// Records `time`, which a controller has just returned for a request of `send_time`.
  void record_time(size_t controller_index, WallTime time, TimePoint send_time) {
    const WallTime lowest_origin = time - get_now().time_since_epoch();
    const WallTime highest_origin = time - send_time.time_since_epoch();
    // A delayed response must not give a later write a lower version than an abandoned one has.
    Origin& origin =
        origins_.try_emplace(controller_index, lowest_origin, highest_origin).first->second;
    origin.lowest = std::clamp(origin.lowest, lowest_origin, highest_origin);
    origin.highest = std::clamp(origin.highest, lowest_origin, highest_origin);
  }

  /// Returns the wall time of this host, limited to the range that the fastest controller's clock
  /// can show. A failed write of a host with a fast clock would otherwise outrank later writes.
  WallTime estimate_time() const {
    if (origins_.empty()) return get_wall_time();
    Origin latest = origins_.begin()->second;
    for (const auto& [index, origin] : origins_) {
      latest = {std::max(latest.lowest, origin.lowest), std::max(latest.highest, origin.highest)};
    }
    const Duration elapsed = get_now().time_since_epoch();
    const WallTime time = std::max(get_wall_time(), latest.lowest + elapsed);
    // One controller alone can have a slow clock.
    return origins_.size() > 1 ? std::min(time, latest.highest + elapsed) : time;
  }

 private:
  /// The bounds of a controller's wall time at the zero of this host's monotonic clock.
  struct Origin {
    WallTime lowest;
    WallTime highest;
  };

  std::map<size_t, Origin> origins_;
};

}  // namespace evac
