#pragma once

#include "controller/fleet/fleet.h"
#include "controller/recovery/map_plan.h"

namespace evac {

/// Returns a served extent of which a disk holds data that the map does not account for. Its
/// replicas take in such data only after a rebuild.
std::optional<ExtentId> find_unmerged_extent(const MapEvidence& evidence, const MapState& state);

/// Returns the changes that add to a serving map what `evidence` proves: confirmed extents, and
/// volumes or parts of them that the rebuild did not find. It also confirms all extents of
/// `accepted_volumes`.
Result<MapPlan> plan_completion(const MapEvidence& evidence, const Fleet& fleet,
                                const MapState& state, const std::set<VolumeId>& accepted_volumes);

}  // namespace evac
