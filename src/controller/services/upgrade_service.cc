#include "controller/services/upgrade_service.h"

namespace evac {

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
        cluster.format_version = kMapFormatVersion;
        cluster.required_features = kFormat3Feature;
        add_guarded_change(transaction, state, encode_record(kClusterKey, cluster));
        transaction.changes.push_back(
            encode_event("upgraded", DiskId::none,
                         fmt::format("the cluster now uses format {}", kMapFormatVersion)));
        return {};
      }));
  co_return FinishUpgradeRequest::Response{kMapFormatVersion};
}

}  // namespace evac
