#pragma once

#include "controller/controller_state.h"

/// A client without controllers takes a volume's size from a read quorum of its first extent. So a
/// growth is announced to every such quorum before its size is committed.
namespace evac {

/// Sets VolumeRecord::growth_revision, and returns it once no two members of the first extent lack
/// it. After a timeout, it withdraws the announcement and returns ErrorCode::retry.
Task<Result<Revision>> announce_growth(ControllerState& controller, VolumeId id,
                                       RpcServer::Peer peer);

/// Has no effect unless `announcement` is the volume's `growth_revision`.
Task<void> withdraw_growth(ControllerState& controller, VolumeId id, Revision announcement);

}  // namespace evac
