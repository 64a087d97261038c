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

/// Compares the connection to `disk`, a member of `entry`, with the client's other connections.
Reachability assess_reachability(ClientContext& context, const ExtentEntry& entry, DiskId disk);

}  // namespace evac
