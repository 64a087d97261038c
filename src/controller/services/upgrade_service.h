#pragma once

#include "controller/controller_state.h"
#include "protocol/upgrade_messages.h"

namespace evac {

/// Switches the cluster's format on an operator's request. No controller can decide that, because
/// an idle client of an older release holds no connection.
class UpgradeService {
 public:
  UpgradeService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<FinishUpgradeRequest::Response>> finish_upgrade(const FinishUpgradeRequest& request,
                                                              const RpcServer::Peer& peer);

  ControllerState& controller_;
};

}  // namespace evac
