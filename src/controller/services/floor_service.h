#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Commits the write fences that storage shards need to raise version floors.
class FloorService {
 public:
  FloorService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<RaiseFenceRequest::Response>> raise_fence(const RaiseFenceRequest& request);

  ControllerState& controller_;
};

}  // namespace evac
