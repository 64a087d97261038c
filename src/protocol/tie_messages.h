#pragma once

#include "protocol/storage_messages.h"

/// Requests about a ReadBlockRequest with the same `tie_id` that was sent on the same connection.
/// Only the disk of their header is set. See "Tied reads" in docs/design/protocol.md.
namespace evac {

/// Is answered when the read leaves the queue of the disk.
struct AwaitReadStartRequest {
  static constexpr Method kMethod = Method::await_read_start;
  struct Response {
    /// False if the read has already ended, for whatever reason.
    bool is_running = false;
  };

  ReplicaHeader header;
  uint64_t tie_id = 0;
};

/// Makes the read answer with the version alone, unless it has started.
struct CancelReadRequest {
  static constexpr Method kMethod = Method::cancel_read;
  using Response = EmptyResponse;

  ReplicaHeader header;
  uint64_t tie_id = 0;
};

}  // namespace evac
