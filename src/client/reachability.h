#pragma once

#include "client/client_context.h"

namespace evac {

enum class Reachability : uint8_t {
  reachable,
  /// The connection is down or late, but not for long, or the client's other connections are too.
  unknown,
  unreachable,
  persistently_unreachable,
};

/// See PeerMonitor::get_tolerated_delay. A shorter wait for `disk` is no evidence of a fault.
Duration get_tolerated_delay(ClientContext& context, DiskId disk);

/// Compares the connection to `disk`, a member of `entry`, with the client's other connections.
/// `wait_time` is how long the caller has waited in all of its attempts.
Reachability assess_reachability(ClientContext& context, const ExtentEntry& entry, DiskId disk,
                                 Duration wait_time);

}  // namespace evac
