#pragma once

#include "client/volume.h"
#include "nbd/device_write_order.h"
#include "nbd/request_memory.h"
#include "nbd/request_tracker.h"
#include "nbd/socket_state.h"
#include "nbd/write_order.h"
#include "net/network.h"

namespace evac::nbd {

/// What the client selected during the handshake.
struct SessionFeatures {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  /// The base snapshots of the selected dirty bitmaps, in the order of their context ids.
  std::vector<Uuid> bitmap_bases;
};

/// What a session needs from its server, besides the stream.
struct SessionContext {
  std::function<bool()> has_peer_shut_down = [] { return false; };
  std::shared_ptr<MemoryBudget> memory_budget = std::make_shared<MemoryBudget>();
  /// Absent if no input can arrive after the peer has closed the stream.
  std::function<SendProgress()> get_send_progress;
  std::unique_ptr<WriteOrder> write_order = std::make_unique<WriteOrder>();
  /// Optional; it must outlive the session.
  RequestTracker* request_tracker = nullptr;
  /// Limits the part of `memory_budget` that writes hold before their connection has a writer.
  std::shared_ptr<MemoryBudget> first_write_budget = std::make_shared<MemoryBudget>();
  size_t reserved_memory_bytes = kReservedConnectionMemory;
  /// Optional; it must outlive the session.
  DeviceWriteOrder* device_write_order = nullptr;
};

/// Serves the requests of one connection concurrently, until the client disconnects (success), the
/// stream fails (ErrorCode::unavailable), the client violates the protocol, or
/// `Volume::get_connection_status` fails. If the stream fails,
/// the requests in progress are cancelled, so that they cannot overtake the writes that the client
/// sends after it has reconnected. Once `has_peer_shut_down`, a write starts only if a disconnect
/// request follows it. Only that request closes `volume` cleanly.
Task<Result<void>> serve_requests(Stream& stream, Volume& volume, SessionFeatures features,
                                  SessionContext context = {});

}  // namespace evac::nbd
