#pragma once

#include "controller/moves/extent_condition.h"

namespace evac {

/// Returns the member of `entry.current` that a copy reads: the healthy one with the least load, or
/// else that of the fastest readable ones. `present_source` has the copy already, with
/// `source_work` left, and wins a tie.
DiskId select_source(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry, Urgency urgency,
                     DiskId present_source, double source_work);

}  // namespace evac
