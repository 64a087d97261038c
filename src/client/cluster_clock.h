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
    WallTime& origin = origins_.try_emplace(controller_index, lowest_origin).first->second;
    origin = std::clamp(origin, lowest_origin, highest_origin);
  }

  /// Returns the highest wall time of this host and of the controllers.
  WallTime estimate_time() const {
    WallTime time = get_wall_time();
    for (const auto& [index, origin] : origins_) {
      time = std::max(time, origin + get_now().time_since_epoch());
    }
    return time;
  }

 private:
  /// By controller, its wall time at the zero of this host's monotonic clock.
  std::map<size_t, WallTime> origins_;
};

}  // namespace evac
