#pragma once

#include "map/map_state.h"

namespace evac {

/// Returns the revision of the leader's last renewal or cutover. A leader that is saturated with
/// moves renews late, and its successor would have more to do.
inline Revision get_leader_activity(const MapState& state) {
  Revision revision = state.make_condition(kLeaderKey).revision;
  for (const auto& [key, totals] : state.get_totals()) {
    revision = std::max(revision, state.make_condition(key).revision);
  }
  return revision;
}

}  // namespace evac
