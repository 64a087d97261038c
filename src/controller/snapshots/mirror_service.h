#pragma once

#include "controller/controller_state.h"
#include "controller/services/session_table.h"
#include "protocol/mirror_messages.h"

namespace evac {

/// Changes the roles of mirrored volumes, and records the pulls of the gateways.
class MirrorService {
 public:
  MirrorService(ControllerState& controller, const SessionTable& sessions, RpcServer& server);

 private:
  Task<Result<EmptyResponse>> set_role(const SetMirrorRoleRequest& request,
                                       const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> begin_pull(const BeginPullRequest& request,
                                        const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> finish_pull(const FinishPullRequest& request,
                                          const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> report_mirror(const ReportMirrorRequest& request,
                                            const RpcServer::Peer& peer);

  ControllerState& controller_;
  const SessionTable& sessions_;
};

}  // namespace evac
