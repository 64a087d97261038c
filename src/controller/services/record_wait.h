#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Waits until disks of two servers have durably stored the present map, so that a rebuild keeps a
/// command's change. With `volume`, only its members count. One server suffices if no other
/// answers; with none, returns ErrorCode::io_error.
Task<Result<void>> confirm_stored_change(const ControllerState& controller,
                                         VolumeId volume = VolumeId::none);

}  // namespace evac
