#pragma once

#include "controller/controller_state.h"
#include "controller/services/session_table.h"

namespace evac {

/// Lets operators see who uses a volume, and fence and unfence its owners.
class FenceService {
 public:
  FenceService(ControllerState& controller, const SessionTable& sessions, RpcServer& server);

 private:
  Task<Result<ShowVolumeRequest::Response>> show_volume(const ShowVolumeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<FenceVolumeRequest::Response>> fence_volume(const FenceVolumeRequest& request,
                                                          const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> unfence_volume(const UnfenceVolumeRequest& request,
                                             const RpcServer::Peer& peer);

  /// Waits briefly until the evicted writers have learned of the fence. They then refuse writes
  /// without sending them, so that no later write has an unknown outcome.
  Task<void> wait_for_writers(VolumeId id) const;

  ControllerState& controller_;
  const SessionTable& sessions_;
};

}  // namespace evac
