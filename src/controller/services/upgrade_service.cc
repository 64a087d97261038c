#include "controller/services/upgrade_service.h"

namespace evac {
namespace {

Result<void> check_process_versions(const Fleet& fleet) {
  if (std::ranges::all_of(fleet.get_disks(), &DiskRecord::is_lost, &FleetDisk::record)) {
    return make_error(ErrorCode::retry, "no storage server has a working disk");
  }
  const FleetDisk* unready_disk = nullptr;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (disk.record.is_lost()) continue;
    if (!fleet.is_responsive(disk)) {
      return make_error(ErrorCode::retry,
                        "{} of server {} is offline; start the server, or run `evac disk fail`",
                        disk.record.id, disk.record.server);
    }
    if (disk.session->peer->version < kWireFormatVersion) {
      return make_error(ErrorCode::retry, "server {} runs an older release", disk.record.server);
    }
    if (!disk.report.is_ready_for_upgrade) unready_disk = &disk;
  }
  if (unready_disk != nullptr) {
    return make_error(ErrorCode::retry,
                      "server {} is connected to a program of an older release, or does not reach "
                      "every controller",
                      unready_disk->record.server);
  }
  if (!RpcServer::has_old_peers()) return {};
  return make_error(ErrorCode::retry, "a program of an older release is connected to a controller");
}

}  // namespace

UpgradeService::UpgradeService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &UpgradeService::finish_upgrade);
}

Task<Result<FinishUpgradeRequest::Response>> UpgradeService::finish_upgrade(
    const FinishUpgradeRequest& /*request*/, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        ClusterRecord cluster = *state.get_cluster();
        if (cluster.format_version == kMapFormatVersion) return {};
        EVAC_TRY(check_process_versions(controller_.fleet));
        cluster.set_format_version(kMapFormatVersion);
        add_guarded_change(transaction, state, encode_record(kClusterKey, cluster));
        transaction.changes.push_back(
            encode_event("upgraded", DiskId::none,
                         fmt::format("the cluster now uses format {}", kMapFormatVersion)));
        return {};
      }));
  co_return FinishUpgradeRequest::Response{kMapFormatVersion};
}

}  // namespace evac
