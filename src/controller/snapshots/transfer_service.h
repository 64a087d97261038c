#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"

/// Marks a volume as partial while a transfer rewrites it.
namespace evac {

/// Serves BeginTransferRequest and FinishTransferRequest.
void add_transfer_methods(ControllerState& controller, RpcServer& server);

/// Executes `request`, provided that `check_volume` accepts the volume.
Task<Result<VolumeRecord>> commit_transfer_start(
    ControllerState& controller, BeginTransferRequest request, RpcServer::Peer peer,
    std::function<Result<void>(const VolumeRecord&)> check_volume);
/// Makes `volume` complete. Returns false if the transfer of `token` has done so already.
Result<bool> end_transfer(VolumeRecord& volume, TokenId token);
/// Keeps a running transfer from completing `volume`, because blocks that it has written or
/// compared can be lost. Returns false if there is none.
bool fence_transfer(VolumeRecord& volume, Revision revision);
/// Ends all sessions of a volume whose only owner can be a transfer. Its host is not fenced.
void end_transfer_sessions(VolumeRecord& volume, Revision revision);

}  // namespace evac
