#pragma once

#include <map>

#include "map/records.h"

/// Keeps a fence through a rebuild of the map, even if another history has rewritten the volume's
/// record at a higher revision. Only a later unfence outranks it.
namespace evac {

/// True if `copy` has a fenced owner that `volume` lacks and cannot have unfenced.
bool has_missed_fence(const VolumeRecord& volume, const VolumeRecord& copy);

/// Adds the fenced owners of each of `copies` for which has_missed_fence holds.
void merge_missed_fences(VolumeRecord& volume, const std::map<Revision, VolumeRecord>& copies);

}  // namespace evac
