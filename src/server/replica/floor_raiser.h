#pragma once

#include "server/shard_state.h"

namespace evac {

/// Raises the version floor of `extent` on all its members, so that they can erase their trim
/// records; see docs/design/version-floor.md. The new floor is `version`, or the extent's
/// write fence if that is still above the floor.
Task<Result<void>> raise_extent_floor(ShardState& shard, HostedDisk& disk, ExtentId extent,
                                      Version version);

}  // namespace evac
