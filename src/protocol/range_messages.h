#pragma once

#include "protocol/storage_messages.h"

/// Requests for consecutive blocks of one extent. See
/// "Ranges" in docs/design/protocol.md.
namespace evac {

inline constexpr uint32_t kMaximumRangeBlocks = 16;

/// What a replica reports about one block of a read.
struct BlockAnswer {
  /// False if only the version was requested, the read was cancelled or the data is corrupt.
  bool has_content = false;
  /// Always has the replica's version.
  Block block;
  BallotState ballot_state = BallotState::unstable;
};

/// A ReadBlockRequest whose `range` covers up to kMaximumRangeBlocks blocks from `index`.
struct ReadRangeRequest {
  static constexpr Method kMethod = Method::read_range;
  struct Response {
    ReplicaStatus status;
    /// One for each block, unless the request is stale.
    std::vector<BlockAnswer> answers;
    bool is_cancelled = false;
    bool is_rotational = false;
  };

  ReplicaHeader header;
  uint32_t index = 0;
  bool is_version_only = false;
  BlockRange range;
  uint64_t tie_id = 0;
  ReadDetail detail = ReadDetail::none;
};

/// A WriteBlockRequest for each of up to kMaximumRangeBlocks blocks with consecutive indices. It
/// succeeds only if all of them do. After a failure, any of them can be stored.
struct WriteRangeRequest {
  static constexpr Method kMethod = Method::write_range;
  using Response = WriteBlockRequest::Response;

  ReplicaHeader header;
  std::vector<Block> blocks;
};

/// Asks a replica to read blocks into its memory, and is answered when it has. It may ignore any.
struct PrefetchBlocksRequest {
  static constexpr Method kMethod = Method::prefetch_blocks;
  static constexpr uint32_t kMaximumBlocks = 64;
  /// The memory that a shard has for each of its disks.
  static constexpr size_t kBlocksPerDisk = 16 * kMiB / kBlockSize;
  struct Response {
    ReplicaStatus status;
  };

  ReplicaHeader header;
  uint32_t first_index = 0;
  uint32_t block_count = 0;
};

}  // namespace evac
