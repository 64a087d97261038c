#pragma once

#include "protocol/storage_messages.h"

/// The requests with which replicas make a block readable; see "Resolution" in
/// docs/design/protocol.md.
namespace evac {

/// Asks a member of `current` for a version of a block that a read may return. The member writes it
/// back or runs a ballot, and has a member replaced for which it waits.
struct ResolveBlockRequest {
  static constexpr Method kMethod = Method::resolve_block;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    ReplicaStatus status;
    Block block;
    /// The version from which `block` has its contents.
    Version source_version;
    /// If `source_version` is of a lower generation, no write of one can replace the contents.
    Generation generation = Generation::none;
  };

  ReplicaHeader header;
  uint32_t index = 0;
  /// Another member could not resolve the block.
  bool has_failed_elsewhere = false;
  /// The sender's write has failed, so a ballot discards the fenced versions that were never saved,
  /// even one that two members hold.
  bool prefers_discard = false;
};

/// Asks a member of `current` to decide every block of an extent against the writes below
/// `header.generation`. A response that is not stale means that the extent is settled at that
/// generation. ErrorCode::unavailable while the extent moves, or a member is absent, unverified or
/// synchronizing. A cancelled request keeps its progress.
struct ResolveExtentRequest {
  static constexpr Method kMethod = Method::resolve_extent;
  struct Response {
    ReplicaStatus status;
  };

  ReplicaHeader header;
};

/// Returns a replica's version of a block. If `ballot` exceeds the replica's promise, it becomes
/// that promise, and the response includes every lower version that was being stored.
struct PrepareBlockRequest {
  static constexpr Method kMethod = Method::prepare_block;
  struct Response {
    ReplicaStatus status;
    Version version;
    /// The promise before this request, which is a ballot of the replica's generation.
    Version promise;
    BallotState ballot_state = BallotState::unstable;
    /// These are as in GetTableRequest::Response.
    bool is_salvaged = false;
    bool is_index_filling = false;
  };

  ReplicaHeader header;
  uint32_t index = 0;
  Version ballot;
};

/// Stores a write-back or a promised ballot. ErrorCode::fenced for any other fenced version.
struct AcceptBlockRequest {
  static constexpr Method kMethod = Method::accept_block;
  struct Response {
    ReplicaStatus status;
  };

  ReplicaHeader header;
  Block block;
  /// A replica that holds this version has the contents of `block` already.
  Version source_version;
  /// Restores the contents of the version that the replica stores, also if that is fenced.
  bool is_restoration = false;
};

}  // namespace evac
