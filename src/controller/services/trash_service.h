#pragma once

#include "controller/controller_state.h"
#include "protocol/admin_messages.h"
#include "protocol/trash_messages.h"

namespace evac {

/// Deletes, restores, purges and renames volumes.
class TrashService {
 public:
  TrashService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<EmptyResponse>> delete_volume(const DeleteVolumeRequest& request,
                                            const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> purge_volume(const PurgeVolumeRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> restore_volume(const RestoreVolumeRequest& request,
                                             const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> rename_volume(const RenameVolumeRequest& request,
                                            const RpcServer::Peer& peer);
  Task<Result<ListTrashRequest::Response>> list_trash(const ListTrashRequest& request);

  ControllerState& controller_;
};

/// A duty of the leader: counts down the time of the volumes in the trash, and completes the purges
/// that are due or that a controller left unfinished. It reads no wall clock, so neither a clock
/// jump nor an older map can purge a volume early.
Task<void> empty_trash(MapCache& cache);

}  // namespace evac
