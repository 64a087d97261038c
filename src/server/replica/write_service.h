#pragma once

#include "protocol/range_messages.h"
#include "server/replica/disk_request_runner.h"

namespace evac {

/// Serves the writes of clients.
class WriteService {
 public:
  explicit WriteService(ShardState& shard) : shard_(shard) {}

  void add_methods(DiskRequestRunner& disk_requests);

 private:
  Task<Result<WriteBlockRequest::Response>> write_block(const WriteBlockRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<WriteRangeRequest::Response>> write_range(const WriteRangeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<WriteBlockRequest::Response>> write_blocks(std::span<const WriteBlockRequest> writes,
                                                         const RpcPeer& peer);

  ShardState& shard_;
};

}  // namespace evac
