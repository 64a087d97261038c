#include "controller/services/upgrade_service.h"

#include "controller/services/health_checks.h"

namespace evac {
namespace {

constexpr std::array kMethodsOfPendingUpgrade = {
    Method::get_cluster,          Method::exchange_keys,  Method::watch_revocations,
    Method::list_revoked_serials, Method::report_process, Method::report_disk_checks,
    Method::finish_upgrade,       Method::get_status,     Method::list_disks,
    Method::list_events,          Method::list_processes, Method::list_volume_statistics};

}  // namespace

UpgradeService::UpgradeService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &UpgradeService::report_disk_checks);
  server.add_method(*this, &UpgradeService::finish_upgrade);
}

Result<void> UpgradeService::check_method(Method method) const {
  if (std::ranges::count(kMethodsOfPendingUpgrade, method) > 0) return {};
  return controller_.cache.check_upgraded();
}

UpgradeService::CheckSummary UpgradeService::summarize_checks() const {
  CheckSummary summary;
  for (const auto& [id, record] : controller_.get_map().get_disks()) {
    if (record.is_lost()) continue;
    const std::string name = fmt::format("{} on {}", id, record.server);
    const auto found = checks_.find(id);
    if (found == checks_.end() || (!found->second.peer->is_connected &&
                                   found->second.check.state != DiskCheckState::failed)) {
      summary.absent_disks.push_back(name);
    } else if (const DiskCheck& check = found->second.check;
               check.state == DiskCheckState::passed) {
      ++summary.passed_count;
    } else if (check.state == DiskCheckState::running) {
      summary.running_disks.push_back(name);
    } else {
      summary.failed_disks.push_back(fmt::format("{} ({})", name, check.failure_cause));
    }
  }
  return summary;
}

std::vector<HealthCheck> UpgradeService::list_health_checks() const {
  const CheckSummary summary = summarize_checks();
  std::vector<HealthCheck> checks = {
      {"upgrade_pending", CheckSeverity::critical,
       fmt::format("The cluster has format {}, so it serves no I/O, and the earlier release can "
                   "still start. Disk checks: {} passed, {} running, {} failed, {} absent",
                   controller_.get_map().get_cluster()->format_version, summary.passed_count,
                   summary.running_disks.size(), summary.failed_disks.size(),
                   summary.absent_disks.size()),
       "Run `evac upgrade finish`, which cannot be undone."}};
  if (!summary.failed_disks.empty()) {
    checks.push_back(
        {"upgrade_check_failed", CheckSeverity::critical,
         fmt::format("This release cannot read {}", summarize_names(summary.failed_disks)),
         "Correct the cause, or start the earlier release and drain those disks. `evac upgrade "
         "finish --force` continues without them."});
  }
  if (!summary.running_disks.empty()) {
    checks.push_back(
        {"upgrade_checks_running", CheckSeverity::info,
         fmt::format("The servers are still checking {}", summarize_names(summary.running_disks)),
         "`evac upgrade finish` waits for them."});
  }
  if (!summary.absent_disks.empty()) {
    checks.push_back(
        {"upgrade_disks_absent", CheckSeverity::info,
         fmt::format("No server of this release has found {}",
                     summarize_names(summary.absent_disks)),
         "Start their servers with this release, before or after `evac upgrade finish`."});
  }
  return checks;
}

Result<void> UpgradeService::require_completed_checks() const {
  const CheckSummary summary = summarize_checks();
  if (!summary.failed_disks.empty()) {
    return make_error(ErrorCode::conflict,
                      "this release cannot read {}; --force continues without those disks",
                      summarize_names(summary.failed_disks));
  }
  if (summary.running_disks.empty()) return {};
  return make_error(ErrorCode::retry,
                    "the servers are still checking {}; --force does not wait for them",
                    summarize_names(summary.running_disks));
}

Task<Result<MapFormatResponse>> UpgradeService::report_disk_checks(
    const ReportDiskChecksRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  const MapState& state = controller_.get_map();
  for (const DiskCheck& check : request.checks) {
    const DiskRecord* record = state.find_disk(check.disk);
    if (record == nullptr || (peer->identity && peer->identity->name != record->server)) continue;
    checks_[check.disk] = {check, peer};
  }
  co_return MapFormatResponse{state.get_cluster()->format_version};
}

Task<Result<MapFormatResponse>> UpgradeService::finish_upgrade(const FinishUpgradeRequest& request,
                                                               const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  const MapState& state = controller_.get_map();
  for (const TimePoint deadline = get_now() + kFirstDiskCheckTimeout;
       state.is_upgrade_pending() && !request.is_forced && get_now() < deadline &&
       !summarize_checks().absent_disks.empty();) {
    co_await sleep_for(kDiskCheckReportInterval);
  }
  if (state.is_upgrade_pending()) {
    if (!peer->is_connected)
      co_return make_error(ErrorCode::unavailable, "the sender disconnected");
    if (!request.is_forced) EVAC_CO_TRY(require_completed_checks());
    EVAC_CO_TRY(co_await controller_.cache.commit_upgrade());
  }
  co_return MapFormatResponse{kMapFormatVersion};
}

}  // namespace evac
