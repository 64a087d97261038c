#pragma once

#include "map/map_state.h"
#include "net/rpc/rpc_server.h"

namespace evac {

/// Fails while `volume` has a locked snapshot.
Result<void> check_no_locked_snapshot(const MapState& state, const VolumeRecord& volume);

/// Precedes each step that gives up data of `volume` for good. It is check_no_locked_snapshot,
/// unless may_give_up_locked_data.
Result<void> check_may_give_up_data(const MapState& state, const VolumeRecord& volume,
                                    const RpcPeer& peer);

}  // namespace evac
