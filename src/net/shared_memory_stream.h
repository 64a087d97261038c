#pragma once

#include "base/event_loop.h"
#include "net/network.h"

namespace evac {

/// A stream between two processes of one host runs through a ByteRing in each direction. The
/// connected Unix socket `socket` carries the memory, then wake-ups, and reports the end of the
/// peer.

/// Creates the memory and sends it to the peer, which calls `receive_shared_memory_stream`.
Result<std::unique_ptr<Stream>> offer_shared_memory_stream(FileDescriptor socket);
Task<Result<std::unique_ptr<Stream>>> receive_shared_memory_stream(FileDescriptor socket);

}  // namespace evac
