#pragma once

#include "base/time.h"

namespace evac {

/// The timeouts of a read that needs the whole saving set. No safety property depends on them.
struct ResolutionTiming {
  /// After this time, a client also asks another member to resolve the block. It exceeds the
  /// `straggler_timeout` of all phases, so that two ballots seldom overtake each other.
  Duration minimum_hedge_delay = 250ms;
  /// How long each phase of a resolution waits for a member before it does without it, or asks
  /// whether it is slow.
  Duration straggler_timeout = 50ms;
  /// A replica asks for a replacement at most this often.
  Duration replacement_interval = 100ms;
  /// Short, because the member may recover while the controllers are down.
  Duration replacement_timeout = 1s;
};

}  // namespace evac
