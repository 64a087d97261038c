#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"
#include "protocol/maintenance_messages.h"

namespace evac {

/// Serves the operators' requests about maintenance windows.
class MaintenanceService {
 public:
  MaintenanceService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<StartMaintenanceRequest::Response>> start_maintenance(
      const StartMaintenanceRequest& request, const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> end_maintenance(const EndMaintenanceRequest& request,
                                              const RpcServer::Peer& peer);
  Task<Result<MaintenanceRecord>> list_maintenance(const ListMaintenanceRequest& request);

  ControllerState& controller_;
};

/// Adds the check `maintenance` while a window is open.
void check_maintenance(const MapState& state, std::vector<HealthCheck>& checks);

}  // namespace evac
