#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"

namespace evac {

/// Serves the commands that create, list, protect and delete snapshots.
class SnapshotService {
 public:
  SnapshotService(ControllerState& controller, RpcServer& server);

 private:
  using SnapshotEditor = std::function<Result<void>(VolumeRecord&, Uuid)>;

  Task<Result<ListSnapshotsRequest::Response>> list_snapshots(const ListSnapshotsRequest& request,
                                                              const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> delete_snapshots(const DeleteSnapshotsRequest& request,
                                               const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> lock_snapshots(const LockSnapshotsRequest& request,
                                             const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> hold_snapshots(const HoldSnapshotsRequest& request,
                                             const RpcServer::Peer& peer);

  /// Applies `edit` to all of `snapshots` in one transaction, and waits until the disks store it.
  Task<Result<EmptyResponse>> edit_snapshots(const std::vector<SnapshotReference>& snapshots,
                                             const RpcServer::Peer& peer, SnapshotEditor edit);

  ControllerState& controller_;
};

}  // namespace evac
