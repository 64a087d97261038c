#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Serves the operators' requests about disks, settings and events.
class AdminService {
 public:
  AdminService(ControllerState& controller, RpcServer& server);

  Task<Result<ListDisksRequest::Response>> list_disks(const ListDisksRequest& request);
  Task<Result<EmptyResponse>> change_disks(const ChangeDisksRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> set_disk_risk(const SetDiskRiskRequest& request,
                                            const RpcServer::Peer& peer);
  Task<Result<Settings>> update_settings(const UpdateSettingsRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<EvacuationPlan>> plan_evacuation(const PlanEvacuationRequest& request);
  Task<Result<ListEventsRequest::Response>> list_events(const ListEventsRequest& request);

 private:
  ControllerState& controller_;
};

}  // namespace evac
