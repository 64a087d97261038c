#pragma once

#include "protocol/storage_messages.h"

/// The requests with which clients write a shared volume; see docs/design/shared-volumes.md.
namespace evac {

/// Reserves a version for any blocks of an extent, in the replica's memory.
struct ReserveVersionRequest {
  static constexpr Method kMethod = Method::reserve_version;
  struct Response {
    ReplicaStatus status;
    /// The requested version, or a higher counteroffer.
    Version version;
    /// The volume's generation in the shard's view.
    Generation generation = Generation::none;
    /// As in StoreUsage.
    bool is_index_filling = false;
  };

  ReplicaHeader header;
  Version version;
  /// `version` is a counteroffer, which the replica grants even below its reservation.
  bool is_confirmation = false;
  /// The proposal that the counteroffer replaces, and that no write of the sender will have.
  Version replaced_proposal;
};

enum class SharedWriteResult : uint8_t {
  /// Each block durably has the version or a higher one.
  stored = 0,
  /// The same, but the volume was fenced meanwhile, so the write must not be acknowledged.
  stored_after_fence = 1,
  /// Nothing was stored, because the volume has a higher generation.
  fenced = 2,
  /// Nothing was stored, because the version is not above the extent's write fence.
  overtaken = 3,
};

/// Writes a run, or trims any range of an extent. After an error, any of the blocks can be stored.
/// A request that is refused as stale has stored nothing.
struct SharedWriteRequest {
  static constexpr Method kMethod = Method::write_shared_range;
  struct Response {
    ReplicaStatus status;
    SharedWriteResult result = SharedWriteResult::stored;
  };

  /// Its generation is the one that the volume had when the sender opened it.
  ReplicaHeader header;
  uint32_t first_index = 0;
  uint32_t block_count = 0;
  Version version;
  /// Each block of the range at `version`, or empty for a trim.
  std::vector<Block> blocks;
};

}  // namespace evac
