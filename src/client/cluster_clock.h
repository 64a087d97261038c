#pragma once

#include <algorithm>
#include <map>

#include "runtime/runtime.h"

namespace evac {

/// Estimates the wall clocks of the controllers, which decide when a write fence may overtake the
/// version of a shared write.
class ClusterClock {
 public:
  /// Records `time`, which a controller has just returned for a request of `send_time`, at which
  /// this host's wall clock showed `send_wall_time`.
  void record_time(size_t controller_index, WallTime time, TimePoint send_time,
                   WallTime send_wall_time) {
    const WallTime lowest_origin = time - get_now().time_since_epoch();
    const WallTime highest_origin = time - send_time.time_since_epoch();
    const Duration lowest_lead = time - get_wall_time();
    const Duration highest_lead = time - send_wall_time;
    // A delayed response must not give a later write a lower version than an abandoned one has.
    Bounds& bounds =
        bounds_.try_emplace(controller_index, lowest_origin, highest_lead).first->second;
    bounds.origin = std::clamp(bounds.origin, lowest_origin, highest_origin);
    // A step of this host's wall clock can reverse the two leads.
    bounds.lead = std::max(std::min(bounds.lead, highest_lead), lowest_lead);
  }

  /// Returns the highest wall time of this host and of the controllers. The host's is first reduced
  /// by what it is known to be ahead of them all, or its failed write would outrank later writes.
  WallTime estimate_time() const {
    WallTime time = WallTime::min();
    Duration lead = Duration::min();
    for (const auto& [index, bounds] : bounds_) {
      time = std::max(time, bounds.origin + get_now().time_since_epoch());
      lead = std::max(lead, bounds.lead);
    }
    // One controller alone can have a slow clock.
    const bool is_host_ahead = bounds_.size() > 1 && lead < 0s;
    return std::max(time, get_wall_time() + (is_host_ahead ? lead : Duration()));
  }

 private:
  struct Bounds {
    /// The lowest wall time that the controller can have had at the zero of the monotonic clock.
    WallTime origin;
    /// The most by which its wall clock can be ahead of this host's, which also counts suspensions.
    Duration lead;
  };

  /// By controller.
  std::map<size_t, Bounds> bounds_;
};

}  // namespace evac
