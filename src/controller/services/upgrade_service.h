#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"
#include "protocol/upgrade_messages.h"

namespace evac {

/// Holds a cluster of an earlier format until `evac upgrade finish`; see
/// docs/operations/upgrading.md.
class UpgradeService {
 public:
  UpgradeService(ControllerState& controller, RpcServer& server);

  /// While the upgrade is pending, returns a retry hint unless the upgrade or monitoring needs
  /// `method`.
  Result<void> check_method(Method method) const;
  /// Precondition: the upgrade is pending.
  std::vector<HealthCheck> list_health_checks() const;

 private:
  struct ReportedCheck {
    DiskCheck check;
    /// Unless it has failed, the check counts only while its sender is connected.
    RpcServer::Peer peer;
  };

  /// The disks that are not lost, each as a description.
  struct CheckSummary {
    size_t passed_count = 0;
    std::vector<std::string> running_disks;
    std::vector<std::string> failed_disks;
    std::vector<std::string> absent_disks;
  };

  CheckSummary summarize_checks() const;
  Result<void> require_completed_checks() const;
  Task<Result<MapFormatResponse>> report_disk_checks(const ReportDiskChecksRequest& request,
                                                     const RpcServer::Peer& peer);
  Task<Result<MapFormatResponse>> finish_upgrade(const FinishUpgradeRequest& request,
                                                 const RpcServer::Peer& peer);

  ControllerState& controller_;
  std::map<DiskId, ReportedCheck> checks_;
};

}  // namespace evac
