#include "controller/services/floor_service.h"

#include "controller/recovery/recovery_checks.h"

namespace evac {
namespace {

/// Refuses a fence that would overtake writes which cannot take another version.
Result<void> check_writers(const VolumeRecord& volume, const RaiseFenceRequest& request) {
  if (volume.is_shared) return {};
  // The owner settles blocks with the lowest version of its generation.
  const Generation generation{request.version.major};
  if (generation < volume.generation || (generation == volume.generation && volume.is_settled()))
    return {};
  return make_error(ErrorCode::conflict, "generation={} has not settled volume={}", generation,
                    volume.id);
}

}  // namespace

FloorService::FloorService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &FloorService::raise_fence);
}

Task<Result<RaiseFenceRequest::Response>> FloorService::raise_fence(
    const RaiseFenceRequest& request) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(request.map_revision));
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(request.extent));
  // A new epoch would restart the copy of a moving extent.
  if (observed.entry.epoch != request.epoch || observed.entry.is_moving()) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", request.extent);
  }
  const VolumeRecord* volume = controller_.get_map().find_volume(request.extent.volume);
  if (volume == nullptr) {
    co_return make_error(ErrorCode::not_found, "volume={} does not exist", request.extent.volume);
  }
  EVAC_CO_TRY(check_writers(*volume, request));
  // A floor would outrank the missed writes. A shared volume counts as written in any case.
  if (!volume->is_shared && !check_no_missed_writes(controller_.get_map(), *volume)) {
    co_return make_error(ErrorCode::conflict, "unreconciled disks can hold writes of volume={}",
                         volume->id);
  }
  EVAC_CO_TRY(co_await controller_.committer.commit(
      {request.extent, observed.entry.raise_fence({request.version, observed.revision})}));
  co_return RaiseFenceRequest::Response{controller_.get_map().get_revision()};
}

}  // namespace evac
