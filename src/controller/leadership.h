#pragma once

#include "controller/controller_state.h"
#include "controller/services/volume_service.h"

namespace evac {

/// Takes over when the leader record stops changing or the leader hears fewer disks, and runs the
/// leader's duties for as long as this controller keeps rewriting the record. Two leaders at once
/// cost only duplicate work.
Task<void> compete_for_leadership(ControllerState& controller, VolumeService& volumes,
                                  std::string name);

}  // namespace evac
