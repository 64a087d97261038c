#pragma once

#include "net/rpc/rpc_server.h"
#include "server/shard_state.h"

namespace evac {

/// Serves the operator's requests about the superblocks and journals of a shard's disks.
class MetadataService {
 public:
  MetadataService(ShardState& shard, RpcServer& server);

 private:
  Result<std::shared_ptr<HostedDisk>> find_disk(DiskId id) const;
  Task<Result<CheckMetadataRequest::Response>> check_metadata(const CheckMetadataRequest& request);
  Task<Result<EmptyResponse>> accept_salvage(const AcceptSalvageRequest& request);

  ShardState& shard_;
};

}  // namespace evac
