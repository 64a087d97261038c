#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Fails with ErrorCode::no_space unless planned moves can bring volume `id` to the disks of
/// `kind`, together with the volumes that are moving there.
Task<Result<void>> check_class_space(ControllerState& controller, VolumeId id, DiskKind kind);

}  // namespace evac
