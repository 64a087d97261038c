#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"

namespace evac {

/// Serves the commands that set snapshot policies and groups.
class PolicyService {
 public:
  PolicyService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<EmptyResponse>> set_policy(const SetSnapshotPolicyRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> set_group(const SetGroupRequest& request,
                                        const RpcServer::Peer& peer);

  ControllerState& controller_;
};

}  // namespace evac
