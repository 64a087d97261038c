#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"

namespace evac {

/// Tells writers of the new layers of their volumes, and commits their reports.
class LayerService {
 public:
  LayerService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<LayerUpdate>> watch_layers(const WatchLayersRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<LayerUpdate>> report_layer(const ReportLayerRequest& request,
                                         const RpcServer::Peer& peer);
  LayerUpdate collect_update(const WatchLayersRequest& request, const RpcPeer& peer) const;
  void observe_volume(VolumeId id);

  ControllerState& controller_;
  /// The writer's instance of each volume that has a writer and a pending boundary.
  std::map<VolumeId, Uuid> pending_volumes_;
  /// The open polls, by instance.
  std::multimap<Uuid, Signal*> polls_;
};

}  // namespace evac
