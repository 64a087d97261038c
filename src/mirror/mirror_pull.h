#pragma once

#include "mirror/mirror_source.h"

namespace evac {

/// Brings the secondaries of `target` to the newest snapshot in `source`, unless they have it, and
/// reports the progress to their controllers. ErrorCode::conflict or ErrorCode::fenced if another
/// gateway or a command has taken over.
Task<Result<void>> pull_newest_snapshot(VolumeClient& client, MirrorSource& source,
                                        std::string target);

}  // namespace evac
