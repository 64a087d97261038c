#pragma once

#include "controller/controller_state.h"
#include "runtime/semaphore.h"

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
  /// Returns false if the shard has sent another heartbeat meanwhile.
  Task<bool> wait_for_update(const HeartbeatRequest& request, ShardSession& session,
                             TimePoint deadline);
  HeartbeatRequest::Response make_update(const HeartbeatRequest& request) const;

  ControllerState& controller_;
  /// Concurrent registrations of new disks would all choose the same ids and conflict.
  Semaphore id_allocation_{1};
  /// The timeout is below the delay after which a request is also sent to another controller.
  AdmissionQueue registrations_{4, 80ms};
  /// A shard whose heartbeat waited longer would count as silent.
  AdmissionQueue snapshots_{1, kHeartbeatInterval};
};

}  // namespace evac
