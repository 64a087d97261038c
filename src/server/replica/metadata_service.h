#pragma once

#include "server/replica/disk_request_runner.h"

namespace evac {

/// Serves the operator's requests about the metadata of a shard's disks, and their damage.
class MetadataService {
 public:
  MetadataService(ShardState& shard, RpcServer& server);

 private:
  Result<std::shared_ptr<HostedDisk>> find_disk(DiskId id) const;
  Task<Result<CheckMetadataRequest::Response>> check_metadata(const CheckMetadataRequest& request);
  Task<Result<EmptyResponse>> accept_salvage(const AcceptSalvageRequest& request,
                                             const RpcServer::Peer& peer);
  Task<Result<GetLogStateRequest::Response>> get_log_state(const GetLogStateRequest& request);
  Task<Result<EmptyResponse>> accept_block_loss(const AcceptBlockLossRequest& request);

  ShardState& shard_;
  DiskRequestRunner disk_requests_;
};

}  // namespace evac
