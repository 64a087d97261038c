#pragma once

#include "protocol/storage_messages.h"

/// Requests about a ReadBlockRequest with the same `tie_id` that was sent on the same connection.
/// Only the disk of their header is set. See "Tied reads" in docs/design/protocol.md.
namespace evac {

/// Is answered when the read leaves the queue of the disk.
struct AwaitReadStartRequest {
  static constexpr Method kMethod = Method::await_read_start;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// False if the read has already ended, for whatever reason.
    bool is_running = false;
    /// The read has not started within `queue_timeout`.
    bool is_queued = false;
  };

  ReplicaHeader header;
  uint64_t tie_id = 0;
  /// If positive, the response is sent after this time if the read is still queued, and otherwise
  /// together with that of the read. A server of release 0.4 ignores it.
  Duration queue_timeout{};
};

/// Makes the read answer with the version alone, unless it has started.
struct CancelReadRequest {
  static constexpr Method kMethod = Method::cancel_read;
  using Response = EmptyResponse;

  ReplicaHeader header;
  uint64_t tie_id = 0;
};

}  // namespace evac
