#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"
#include "protocol/loss_messages.h"

namespace evac {

/// Lets an operator give up the data of extents that no synchronization can recover.
class LossService {
 public:
  LossService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<ListLostExtentsRequest::Response>> list_lost_extents(
      const ListLostExtentsRequest& request);
  Task<Result<EmptyResponse>> accept_loss(const AcceptLossRequest& request,
                                          const RpcServer::Peer& peer);
  Task<Result<CheckSalvageRequest::Response>> check_salvage(const CheckSalvageRequest& request);
  Task<Result<RecordSalvageRequest::Response>> record_salvage(const RecordSalvageRequest& request,
                                                              const RpcServer::Peer& peer);

  ControllerState& controller_;
};

/// Adds the check `lost_extents` if a volume has such extents.
void check_lost_extents(const MapState& state, std::vector<HealthCheck>& checks);

}  // namespace evac
