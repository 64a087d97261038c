#pragma once

#include "controller/controller_state.h"
#include "protocol/copy_messages.h"

namespace evac {

/// Forwards table requests between storage shards that cannot reach each other.
class RelayService {
 public:
  RelayService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<RelayTableRequest::Response>> relay_table(const RelayTableRequest& request);

  ControllerState& controller_;
};

}  // namespace evac
