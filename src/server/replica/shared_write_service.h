#pragma once

#include "protocol/shared_write_messages.h"
#include "server/replica/disk_request_runner.h"

namespace evac {

/// Serves the writers of shared volumes.
class SharedWriteService {
 public:
  explicit SharedWriteService(ShardState& shard) : shard_(shard) {}

  void add_methods(DiskRequestRunner& disk_requests);

 private:
  Task<Result<ReserveVersionRequest::Response>> reserve_version(
      const ReserveVersionRequest& request, const RpcServer::Peer& peer);
  Task<Result<SharedWriteRequest::Response>> write_range(const SharedWriteRequest& request,
                                                         const RpcServer::Peer& peer);

  ShardState& shard_;
};

}  // namespace evac
