#pragma once

#include "config/state_directory.h"
#include "map/record_copies.h"

/// Disks of format 1 cannot store a position in the map's history, so release 0.3 kept one in the
/// state directory; see docs/reference/map-format.md.
namespace evac {

/// Returns the stored position in the map of `cluster_id`, or the zero position.
Task<HistoryPosition> read_position_file(StateDirectory& directory, Uuid cluster_id);

}  // namespace evac
