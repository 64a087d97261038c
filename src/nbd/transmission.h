#pragma once

#include "client/volume.h"
#include "net/network.h"

namespace evac::nbd {

/// What the client selected during the handshake.
struct SessionFeatures {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

/// A connection is not read while its requests and unsent read replies hold this much memory.
inline constexpr size_t kConnectionMemoryLimit = 64 * kMiB;

/// Serves the requests of one connection concurrently, until the client disconnects (success), the
/// stream fails (ErrorCode::unavailable) or the client violates the protocol. If the stream fails,
/// the requests in progress are cancelled, so that they cannot overtake the writes that the client
/// sends after it has reconnected.
Task<Result<void>> serve_requests(Stream& stream, Volume& volume, SessionFeatures features);

}  // namespace evac::nbd
