#pragma once

#include "protocol/resolution_messages.h"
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
  Task<Result<ResolveBlockRequest::Response>> resolve_block(const ResolveBlockRequest& request,
                                                            const RpcServer::Peer& peer);
  Task<Result<ResolveExtentRequest::Response>> resolve_extent(const ResolveExtentRequest& request,
                                                              const RpcServer::Peer& peer);
  Task<Result<PrepareBlockRequest::Response>> prepare_block(const PrepareBlockRequest& request);
  Task<Result<AcceptBlockRequest::Response>> accept_block(const AcceptBlockRequest& request);

  ShardState& shard_;
};

}  // namespace evac
