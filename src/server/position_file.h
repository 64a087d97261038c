#pragma once

#include "config/state_directory.h"
#include "server/shard_view.h"

/// Disks of format 1 cannot store a position in the map's history, so their server keeps one in its
/// state directory; see docs/map-format.md.
namespace evac {

/// Stores the position of `view` until the cluster is upgraded.
Task<void> maintain_position_file(StateDirectory& directory, const ShardView& view);

/// Returns the stored position in the map of `cluster_id`, or the zero position.
Task<HistoryPosition> read_position_file(StateDirectory& directory, Uuid cluster_id);

}  // namespace evac
