#pragma once

#include "map/map_state.h"
#include "net/rpc/rpc_server.h"

namespace evac {

/// Precedes each step that gives up data of `volume` for good, and fails while it has a locked
/// snapshot. An operator certificate can make intact drives count as lost, by revoking their
/// servers. Only a controller's credentials pass, because they can change the map anyway.
Result<void> check_may_give_up_data(const MapState& state, const VolumeRecord& volume,
                                    const RpcPeer& peer);

}  // namespace evac
