#include "controller/services/floor_service.h"

namespace evac {

FloorService::FloorService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &FloorService::raise_fence);
}

Task<Result<RaiseFenceRequest::Response>> FloorService::raise_fence(
    const RaiseFenceRequest& request) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(request.map_revision));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(request.extent));
  if (!controller_.get_map().is_upgraded()) {
    co_return make_error(ErrorCode::conflict, "a cluster of format 1 has no write fences");
  }
  // The owner settles blocks with the lowest version of its generation.
  const VolumeRecord* volume = controller_.get_map().find_volume(request.extent.volume);
  const Generation generation{request.version.major};
  if (volume != nullptr && !volume->is_shared && generation >= volume->generation &&
      generation > volume->settled_generation) {
    co_return make_error(ErrorCode::conflict, "volume={} is not settled", volume->id);
  }
  // A new epoch would restart the copy of a moving extent.
  if (observed.entry.epoch != request.epoch || observed.entry.is_moving()) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", request.extent);
  }
  EVAC_CO_TRY(co_await controller_.committer.commit(
      {request.extent, observed.entry.raise_fence({request.version, observed.revision})}));
  co_return RaiseFenceRequest::Response{controller_.get_map().get_revision()};
}

}  // namespace evac
