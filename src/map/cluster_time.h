#pragma once

#include "map/map_state.h"
#include "runtime/runtime.h"

/// The cluster time is the time for which some controller has been the leader. Locks and expiries
/// use it, so that a step of a calendar clock ends none of them.
namespace evac {

/// Returns the value of kClusterTimeKey, which a loss of the map does not reset.
inline Duration get_stored_cluster_time(const MapState& state) {
  const std::string* value = state.find_stored_value(kClusterTimeKey);
  return value != nullptr ? decode_record<Duration>(*value).value_or(0s) : 0s;
}

inline Duration get_cluster_time(const MapState& state) {
  return std::max(get_stored_cluster_time(state),
                  state.get_leader() ? state.get_leader()->cluster_time : 0s);
}

/// The most that one renewal of the leader adds to the cluster time.
inline constexpr Duration kMaximumClusterTimeStep = 600ms;

/// Returns the time from which a lock or an expiry counts. The next step of the cluster time
/// includes time that has already passed.
inline RetentionTime get_retention_time(const MapState& state) {
  return {get_cluster_time(state) + kMaximumClusterTimeStep, get_wall_time()};
}

}  // namespace evac
