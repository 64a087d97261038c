#pragma once

#include "protocol/range_messages.h"
#include "server/replica/disk_request_runner.h"
#include "server/replica/read_ahead_cache.h"
#include "server/replica/tied_reads.h"

namespace evac {

/// Serves the reads, version queries and prefetches of clients.
class ReadService {
 public:
  explicit ReadService(ShardState& shard) : shard_(shard) {}

  void add_methods(RpcServer& server, DiskRequestRunner& disk_requests);

 private:
  Task<Result<ReadBlockRequest::Response>> read_block(const ReadBlockRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<ReadRangeRequest::Response>> read_range(const ReadRangeRequest& request,
                                                      const RpcServer::Peer& peer);
  Task<Result<PrefetchBlocksRequest::Response>> prefetch_blocks(
      const PrefetchBlocksRequest& request, const RpcServer::Peer& peer);

  ShardState& shard_;
  TiedReads tied_reads_;
  ReadAheadCache read_ahead_{shard_};
};

}  // namespace evac
