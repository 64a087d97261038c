#pragma once

#include <set>

#include "controller/controller_state.h"

namespace evac {

/// Waits until so many servers have durably stored the present map that a rebuild keeps a command's
/// change. With `volume`, only its members count. A timeout is ErrorCode::io_error.
Task<Result<void>> confirm_stored_change(const ControllerState& controller,
                                         VolumeId volume = VolumeId::none);

/// Like confirm_stored_change, for the record of each of `disks`, which only its group stores. Two
/// servers suffice, or one if no other answers.
Task<Result<void>> confirm_stored_disks(const ControllerState& controller,
                                        const std::vector<DiskId>& disks);

/// Like confirm_stored_disks, for each entry of `volume` that records an accepted loss. Unless
/// `extent_indices` is empty, only those entries count.
Task<Result<void>> confirm_stored_losses(const ControllerState& controller, VolumeId volume,
                                         const std::set<uint32_t>& extent_indices = {});

/// Fails with ErrorCode::no_space if the record of `volume` must not grow by a snapshot.
Result<void> check_record_space(const ControllerState& controller, const VolumeRecord& volume);

}  // namespace evac
