#pragma once

#include "controller/map/map_cache.h"
#include "controller/recovery/map_plan.h"

/// Commits the plans of a reconciliation.
namespace evac {

/// Replaces a recovering map with `plan`, on the condition that the cluster record is still at
/// `cluster_revision`. Every transaction rewrites kSequenceKey, which shows the progress to other
/// controllers. The last one ends the recovery and restarts all controllers.
Task<Result<void>> commit_rebuild(MapCache& cache, MapPlan plan, Revision cluster_revision);

/// Applies `plan`, which stems from the cache's present state, to a map that serves. It returns a
/// retry hint if a key changes meanwhile.
Task<Result<void>> commit_completion(MapCache& cache, MapPlan plan);

/// Keeps `backup` in a recovering map, in place of any earlier one.
Task<Result<void>> store_backup(MapCache& cache, const MapBackup& backup);
/// Returns the stored backup if it is complete and belongs to the map's cluster.
std::optional<MapBackup> load_backup(const MapState& state);

}  // namespace evac
