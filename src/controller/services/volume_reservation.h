#pragma once

#include "controller/controller_state.h"
#include "map/volume_reference.h"

namespace evac {

/// Refuses with ErrorCode::no_space unless all disks together can hold `added_bytes` more of
/// `volume`. It spares a hopeless request the placement of its extents.
Result<void> check_total_space(const Fleet& fleet, const VolumeRecord& volume,
                               uint64_t added_bytes);

/// Raises the reservation of a volume that has all extents for `reserved_bytes`, and returns once
/// its available disks hold the space. A lack of space is ErrorCode::no_space. `allows_thin`
/// accepts a volume with snapshots.
Task<Result<void>> raise_reservation(ControllerState& controller, RpcServer::Peer peer, VolumeId id,
                                     const std::optional<VolumeReference>& reference,
                                     uint64_t reserved_bytes, bool allows_thin);

}  // namespace evac
