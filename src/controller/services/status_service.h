#pragma once

#include "controller/controller.h"
#include "controller/controller_state.h"
#include "controller/fleet/process_monitor.h"
#include "controller/services/upgrade_service.h"
#include "controller/services/volume_usage_service.h"

namespace evac {

/// Serves the status of the cluster, its processes and its volumes.
class StatusService {
 public:
  StatusService(ControllerState& controller, RpcServer& server, const ControllerOptions& options,
                VolumeUsageService& usage, const UpgradeService& upgrade);

  const ProcessMonitor& get_processes() const { return processes_; }

 private:
  Task<Result<ClusterStatus>> get_status(const GetStatusRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<ControllerIdentity>> report_process(const ReportProcessRequest& request,
                                                  const RpcServer::Peer& peer);
  Task<Result<ListProcessesRequest::Response>> list_processes(const ListProcessesRequest& request);
  Task<Result<EmptyResponse>> forget_process(const ForgetProcessRequest& request);
  Task<Result<ListVolumeStatisticsRequest::Response>> list_volume_statistics(
      const ListVolumeStatisticsRequest& request);
  /// Those that this controller knows, and those of the other controllers.
  std::vector<CertificateSummary> list_certificates() const;

  ControllerState& controller_;
  const ControllerOptions& options_;
  VolumeUsageService& usage_;
  const UpgradeService& upgrade_;
  ControllerIdentity identity_;
  ProcessMonitor processes_;
  Semaphore status_computation_{1};
  TaskScope tasks_;
};

}  // namespace evac
