#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace evac {

/// The time by which the copy connections of a cluster pause together. Both ends of a connection
/// adopt the later of their times, so all shards follow the wall clock that is furthest ahead, to
/// within the shortest one-way delay, whether or not the hosts synchronize their clocks.
class ProbeClock {
 public:
  Duration get_time() const { return get_wall_time().time_since_epoch() + offset_; }
  void record_peer_time(Duration time) { offset_ += std::max(time, get_time()) - get_time(); }

 private:
  Duration offset_{};
};

}  // namespace evac
