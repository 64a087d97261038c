#pragma once

#include "mirror/mirror_source.h"
#include "mirror/pull_slots.h"

namespace evac {

/// Pulls the snapshots that the secondaries of `target` lack, as plan_next_pull selects them, and
/// reports the progress to their controllers. ErrorCode::conflict or ErrorCode::fenced if another
/// gateway or a command has taken over. Takes one of `slots` only if there is something to copy.
Task<Result<void>> pull_snapshots(VolumeClient& client, MirrorSource& source, PullSlots& slots,
                                  std::string target);

}  // namespace evac
