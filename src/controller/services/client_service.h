#pragma once

#include "controller/controller_state.h"
#include "controller/moves/replica_replacer.h"
#include "controller/services/lookup_service.h"
#include "protocol/limit_shares.h"

namespace evac {

/// Serves the requests of clients, apart from those of the OwnershipService.
class ClientService {
 public:
  ClientService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<ReplaceReplicaRequest::Response>> replace_replica(
      const ReplaceReplicaRequest& request, const RpcServer::Peer& peer);
  Task<Result<ReportLatencyRequest::Response>> report_latency(const ReportLatencyRequest& request,
                                                              const RpcServer::Peer& peer);
  Task<Result<ListVolumesRequest::Response>> list_volumes(const ListVolumesRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<LimitFractions>> share_limits(const ShareLimitsRequest& request,
                                            const RpcServer::Peer& peer);

  ControllerState& controller_;
  LookupService lookups_;
  ReplicaReplacer replacer_;
  LimitShares limit_shares_;
};

}  // namespace evac
