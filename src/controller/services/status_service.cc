#include "controller/services/status_service.h"

#include "controller/services/cluster_status.h"
#include "controller/services/health_checks.h"
#include "controller/services/process_checks.h"
#include "map/snapshots.h"
#include "net/tls/certificate_registry.h"

namespace evac {

StatusService::StatusService(ControllerState& controller, RpcServer& server,
                             const ControllerOptions& options, VolumeUsageService& usage,
                             const UpgradeService& upgrade)
    : controller_(controller),
      options_(options),
      usage_(usage),
      upgrade_(upgrade),
      identity_{options.name},
      processes_(controller.cache) {
  server.add_method(*this, &StatusService::get_status);
  server.add_method(*this, &StatusService::report_process);
  server.add_method(*this, &StatusService::list_processes);
  server.add_method(*this, &StatusService::forget_process);
  server.add_method(*this, &StatusService::list_volume_statistics);
  tasks_.spawn(processes_.run());
  for (const CertificateSummary& certificate : list_certificates()) {
    if (certificate.serial == options.certificate_serial) identity_.certificate = certificate;
  }
}

std::vector<CertificateSummary> StatusService::list_certificates() const {
  if (!options_.certificates) return {};
  std::vector<CertificateSummary> certificates = options_.certificates->list_certificates();
  for (const ControllerContact& contact : processes_.list_controllers()) {
    if (contact.identity.certificate) certificates.push_back(*contact.identity.certificate);
  }
  return certificates;
}

Task<Result<ClusterStatus>> StatusService::get_status(const GetStatusRequest& request,
                                                      const RpcServer::Peer& peer) {
  co_await processes_.refresh_members();
  EVAC_CO_TRY(co_await prepare_fleet_read(controller_, request.allows_outdated_map));
  const Semaphore::Permit permit = co_await status_computation_.acquire();
  // At a high priority, all waiting callers would otherwise be served in one round.
  co_await yield_round();
  if (!peer->is_connected) co_return make_error(ErrorCode::unavailable, "the sender disconnected");
  const bool was_unconfirmed = controller_.fleet.count_unconfirmed_absences() > 0;
  const bool must_answer = must_answer_unconfirmed(controller_);
  ClusterStatus status = co_await compute_status(controller_);
  // Beside one real fault, a late heartbeat would otherwise make the status critical.
  if (status.min_copies < kMajority && !must_answer &&
      (was_unconfirmed || controller_.fleet.count_unconfirmed_absences() > 0)) {
    co_return std::unexpected(controller_.fleet.describe_missing_heartbeats());
  }
  add_health_checks(status, run_process_checks(processes_));
  if (options_.lacks_map_key) {
    add_health_checks(
        status, {{"plaintext_map", CheckSeverity::info,
                  "The map is not encrypted, so etcd's files have the names of volumes and owners",
                  "Take the three steps of `evac certificates rotate`, which add a key."}});
  }
  if (controller_.get_map().is_upgrade_pending()) {
    // The other checks would report the absence of a leader and of heartbeats as faults.
    std::erase_if(status.checks,
                  [](const HealthCheck& check) { return !check.code.ends_with("_down"); });
    add_health_checks(status, upgrade_.list_health_checks());
  }
  add_health_checks(status, run_certificate_checks(list_certificates()));
  co_return status;
}

Task<Result<ControllerIdentity>> StatusService::report_process(const ReportProcessRequest& request,
                                                               const RpcServer::Peer& peer) {
  processes_.record_report(*peer, request);
  if (!controller_.cache.is_loaded()) {
    co_return make_error(ErrorCode::retry, "the controller has not loaded the map");
  }
  co_return identity_;
}

Task<Result<ListProcessesRequest::Response>> StatusService::list_processes(
    const ListProcessesRequest& /*request*/) {
  co_await processes_.refresh_members();
  EVAC_CO_TRY(co_await controller_.prepare_monitoring_read());
  co_return processes_.list_processes();
}

Task<Result<EmptyResponse>> StatusService::forget_process(const ForgetProcessRequest& request) {
  EVAC_CO_TRY(co_await processes_.forget_gateway(request.name));
  co_return EmptyResponse{};
}

Task<Result<ListVolumeStatisticsRequest::Response>> StatusService::list_volume_statistics(
    const ListVolumeStatisticsRequest& request) {
  EVAC_CO_TRY(co_await controller_.prepare_monitoring_read());
  const std::shared_ptr<const VolumeUsageTable> usage = co_await usage_.measure_volumes();
  std::vector<VolumeStatistics> volumes;
  for (const auto& [id, record] : controller_.get_map().get_volumes()) {
    if (record.state != VolumeState::ready) continue;
    const VolumeUsage used = usage->contains(id) ? usage->at(id) : VolumeUsage();
    volumes.push_back({record.name, record.size_bytes, used.used_bytes, record.reserved_bytes});
    volumes.back().snapshot_count = count_ready_snapshots(record);
    volumes.back().snapshot_bytes = used.snapshot_bytes;
    controller_.latency.get_traffic().summarize_volume(id, volumes.back());
  }
  const auto get_rank = [](const VolumeStatistics& volume) {
    return std::tuple(volume.stalled_count > 0,
                      volume.reads.bytes_per_second + volume.writes.bytes_per_second,
                      volume.used_bytes);
  };
  std::ranges::sort(volumes, [&](const VolumeStatistics& left, const VolumeStatistics& right) {
    return get_rank(left) != get_rank(right) ? get_rank(left) > get_rank(right)
                                             : left.name < right.name;
  });
  const uint64_t volume_count = volumes.size();
  volumes.resize(std::min<size_t>(volume_count, request.maximum_count));
  co_return ListVolumeStatisticsRequest::Response{std::move(volumes), volume_count};
}

}  // namespace evac
