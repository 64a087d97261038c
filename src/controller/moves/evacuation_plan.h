#pragma once

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Predicts the drain of the flagged disks together with `further_disks`, and changes nothing.
/// It runs the real placement on a copy of the fleet. Each extent counts with the mean size of
/// the extents of its flagged disk, and a large drain is extrapolated from a sample.
EvacuationPlan compute_evacuation_plan(const Fleet& fleet, const MapState& state,
                                       const std::vector<DiskId>& further_disks);

}  // namespace evac
