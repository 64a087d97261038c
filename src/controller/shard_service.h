#pragma once

#include "base/semaphore.h"
#include "controller/controller_state.h"

namespace evac {

/// Serves the requests of storage shards.
class ShardService {
 public:
  ShardService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<GetClusterRequest::Response>> get_cluster(const GetClusterRequest& request);
  Task<Result<RegisterDisksRequest::Response>> register_disks(const RegisterDisksRequest& request,
                                                              const RpcServer::Peer& peer);
  Task<Result<HeartbeatRequest::Response>> answer_heartbeat(const HeartbeatRequest& request,
                                                            const RpcServer::Peer& peer);
  HeartbeatRequest::Response make_update(const HeartbeatRequest& request) const;

  ControllerState& controller_;
  /// Concurrent registrations of new disks would all choose the same ids and conflict.
  Semaphore id_allocation_{1};
};

}  // namespace evac
