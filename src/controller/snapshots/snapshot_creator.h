#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"

namespace evac {

Result<void> validate_snapshot_options(const SnapshotOptions& options);

/// Records the creation that `request` describes, unless the map has it already, and waits for its
/// end. `policy` is empty unless a policy asks for it. `peer` is null for the leader's own request.
Task<Result<CreateSnapshotRequest::Response>> create_snapshot(ControllerState& controller,
                                                              CreateSnapshotRequest request,
                                                              std::string policy,
                                                              RpcServer::Peer peer);

}  // namespace evac
