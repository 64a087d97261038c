#include "controller/services/relay_service.h"

namespace evac {

RelayService::RelayService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &RelayService::relay_table);
}

Task<Result<RelayTableRequest::Response>> RelayService::relay_table(
    const RelayTableRequest& request) {
  const ReplicaHeader& header = request.table_request.header;
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(header.map_revision));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(header.extent));
  if (observed.entry.epoch != header.epoch || !observed.entry.has_member(header.disk)) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", header.extent);
  }
  if (!controller_.fleet.is_available(controller_.fleet.get_disk(header.disk))) {
    co_return make_error(ErrorCode::conflict, "{} sends no heartbeats", header.disk);
  }
  co_return co_await controller_.replicas.call_replica(header.disk, header.extent, observed,
                                                       request.table_request);
}

}  // namespace evac
