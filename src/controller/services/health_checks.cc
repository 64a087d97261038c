#include "controller/services/health_checks.h"

namespace evac {
namespace {

using Checks = std::vector<HealthCheck>;

void check_copies(const ClusterStatus& status, Checks& checks) {
  if (status.min_copies >= kReplicaCount) return;
  checks.push_back(
      {"missing_copies",
       status.min_copies < kMajority ? CheckSeverity::critical : CheckSeverity::degraded,
       fmt::format("{} extents have fewer than {} copies; min_copies={}", status.extents_degraded,
                   kReplicaCount, status.min_copies),
       "Start the servers of the offline disks in `evac disk list`, or wait for the repair."});
}

void check_blocked_extents(const ClusterStatus& status, Checks& checks) {
  if (status.extents_blocked == 0) return;
  checks.push_back(
      {"extents_blocked", CheckSeverity::degraded,
       fmt::format("{} extents cannot move: {}", status.extents_blocked, status.blocked_reason),
       "Add the capacity that `evac evacuation plan` names."});
}

void check_format(const MapState& map, Checks& checks) {
  if (map.is_upgraded()) return;
  checks.push_back(
      {"mixed_versions", CheckSeverity::info,
       "The cluster uses format 1, because a process is older than version 0.2 or is not running",
       "Upgrade and start every controller, storage server, gateway and library client."});
}

}  // namespace

Checks run_health_checks(const ControllerState& controller, const ClusterStatus& status) {
  Checks checks;
  check_copies(status, checks);
  check_blocked_extents(status, checks);
  check_format(controller.get_map(), checks);
  std::ranges::sort(checks, [](const HealthCheck& left, const HealthCheck& right) {
    return std::tie(right.severity, left.code) < std::tie(left.severity, right.code);
  });
  return checks;
}

}  // namespace evac
