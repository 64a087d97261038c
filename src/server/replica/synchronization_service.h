#pragma once

#include "protocol/copy_messages.h"
#include "server/replica/disk_request_runner.h"

namespace evac {

/// Serves version tables, the blocks that peers copy, and the requests to synchronize.
class SynchronizationService {
 public:
  explicit SynchronizationService(ShardState& shard) : shard_(shard) {}

  void add_methods(RpcServer& server, DiskRequestRunner& disk_requests);

 private:
  Task<Result<GetTableRequest::Response>> get_table(const GetTableRequest& request,
                                                    const RpcServer::Peer& peer);
  Task<Result<FetchBlocksRequest::Response>> fetch_blocks(const FetchBlocksRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<SynchronizeRequest::Response>> synchronize(const SynchronizeRequest& request);

  ShardState& shard_;
};

}  // namespace evac
