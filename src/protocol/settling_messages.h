#pragma once

#include "protocol/storage_messages.h"

/// The requests with which replicas decide a block; see docs/takeover.md.
namespace evac {

/// The numeric values are part of the wire format.
enum class SettlingGoal : uint8_t {
  /// A read may return the result.
  visible = 0,
  /// In addition, no write of a fenced generation can replace the result.
  decided = 1,
  /// In addition, an unfinished write of the present generation is completed. If the members
  /// lack the space for that, the result is neither final nor visible.
  complete = 2,
  /// The settling replica holds the result, as its synchronization requires.
  local = 3,
};

/// Asks a replica to settle a block with its peers.
struct SettleBlockRequest {
  static constexpr Method kMethod = Method::settle_block;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 4;

    ReplicaStatus status;
    Block block;
    /// The version from which `block` has its contents.
    Version source_version;
    /// No write of a fenced generation can replace the contents, and `source_version` is fenced.
    /// For SettlingGoal::complete: no write that a member has stored can replace them.
    bool is_final = false;
    /// That of the settling replica. Only lower ones count as fenced.
    Generation generation = Generation::none;
  };

  ReplicaHeader header;
  uint32_t index = 0;
  SettlingGoal goal = SettlingGoal::visible;
};

/// Returns a replica's version of a block. If `ballot` exceeds the replica's promise, it becomes
/// that promise, and the answer includes every lower version that was being stored.
struct PrepareBlockRequest {
  static constexpr Method kMethod = Method::prepare_block;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 3;

    ReplicaStatus status;
    Version version;
    /// The promise before this request, which is a ballot of the replica's generation.
    Version promise;
    /// As in GetTableRequest::Response.
    bool is_salvaged = false;
  };

  ReplicaHeader header;
  uint32_t index = 0;
  Version ballot;
};

/// The write-back of a settling replica.
struct AcceptBlockRequest {
  static constexpr Method kMethod = Method::accept_block;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = WriteBlockRequest::Response;

  ReplicaHeader header;
  Block block;
  /// As in WriteBlockRequest.
  bool is_agreed = false;
  /// A read can proceed without this write, so it gets only the space of a client.
  bool is_optional = false;
};

}  // namespace evac
