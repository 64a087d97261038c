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
/// sends after it has reconnected. Once `has_peer_shut_down`, a write starts only if a disconnect
/// request follows it. Only that request closes `volume` cleanly.
Task<Result<void>> serve_requests(
    Stream& stream, Volume& volume, SessionFeatures features,
    std::function<bool()> has_peer_shut_down = [] { return false; });

}  // namespace evac::nbd
