#pragma once

#include "protocol/storage_messages.h"

/// Requests from the target of a copy to its source; see docs/design/copy-path.md.
namespace evac {

struct FetchBlocksRequest {
  static constexpr Method kMethod = Method::fetch_blocks;
  static constexpr size_t kPositionalFieldCount = 3;
  /// The limit of a response that carries the data itself.
  static constexpr size_t kMaximumUnstagedBlocks = 128;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    ReplicaStatus status;
    /// In the order of `indices`, without the unreadable blocks.
    std::vector<Block> blocks;
    /// The positions in `blocks`, ascending, whose data the source keeps for PullChunkRequest.
    std::vector<uint32_t> staged_positions;
    /// The source had no buffers for this many of the last `indices`, and has not read them.
    uint32_t deferred_count = 0;
  };

  /// Precondition: `limits` is empty, or as long as `indices`.
  VersionAddress get_address(size_t position) const {
    return {indices[position], limits.empty() ? header.limit : limits[position]};
  }

  ReplicaHeader header;
  std::vector<uint32_t> indices;
  IoPriority priority = IoPriority::evacuation;
  /// Unless 0, the source stages the data under this id, which is unique within the connection.
  uint64_t batch_id = 0;
  /// Unless 0, another target probably copies the same blocks, and this one still lacks this many.
  uint32_t shared_remaining_count = 0;
  /// Without `batch_id`: the sender is going to free its copy, so the request fails unless the
  /// journal records of the blocks are readable too.
  bool reads_back_journal = false;
  /// Unless it is empty, the limit of each of `indices`, and the response also omits holes.
  std::vector<Layer> limits;
};

/// Has a controller send `table_request` to a member that the sender cannot reach.
struct RelayTableRequest {
  static constexpr Method kMethod = Method::relay_table;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = GetTableRequest::Response;

  GetTableRequest table_request;
};

/// Returns a range of a staged batch from memory, so that its round trip contains no disk time.
/// The source frees the batch once all of it has been pulled.
struct PullChunkRequest {
  static constexpr Method kMethod = Method::pull_chunk;
  struct Response {
    std::vector<Buffer> chunks;
  };

  uint64_t batch_id = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
};

/// A target that has batches staged sends a RetainBatchesRequest at least this often.
inline constexpr Duration kRetainInterval = 1s;

/// Frees the batches of the connection that are not listed.
struct RetainBatchesRequest {
  static constexpr Method kMethod = Method::retain_batches;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 0;

    Duration probe_time{};
  };

  std::vector<uint64_t> batch_ids;
  /// Of the sender's ProbeClock, as in the response.
  Duration probe_time{};
};

}  // namespace evac
