#pragma once

#include "protocol/settling_messages.h"
#include "server/replica/disk_request_runner.h"

namespace evac {

/// Serves write-backs and ballots.
class ResolutionService {
 public:
  explicit ResolutionService(ShardState& shard) : shard_(shard) {}

  void add_methods(RpcServer& server, DiskRequestRunner& disk_requests);

 private:
  Task<Result<RepairBlockRequest::Response>> repair_block(const RepairBlockRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<SettleBlockRequest::Response>> settle_block(const SettleBlockRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<PrepareBlockRequest::Response>> prepare_block(const PrepareBlockRequest& request);
  Task<Result<AcceptBlockRequest::Response>> accept_block(const AcceptBlockRequest& request);

  ShardState& shard_;
};

}  // namespace evac
