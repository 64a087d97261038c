#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Raises the format version of the cluster once no process of format 1 remains, and then returns.
Task<void> upgrade_format(MapCache& cache, const Fleet& fleet);

}  // namespace evac
