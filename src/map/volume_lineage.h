#pragma once

#include "map/records.h"

/// Relates the record of a volume that a disk has stored to that of a rebuilt map.
namespace evac {

/// Covers what only an operator or a takeover changes: the name, the trash and the fences.
uint32_t compute_access_digest(const VolumeRecord& volume);

/// Returns the `last_claim` of the latest writer or fence, which a rebuild with missing disks
/// keeps.
Generation get_owner_generation(const VolumeRecord& volume);

/// True if `copy`, which has `revision`, holds a change that the rebuild of `volume` has missed.
/// Even a copy like the rebuilt record counts, because it supersedes those of other disks.
bool has_missed_change(const VolumeRecord& volume, const VolumeRecord& copy, Revision revision);

/// Applies the missed change of `copy` to `volume`. A rename, deletion or restore since the rebuild
/// stays. After a writer or a fence since the rebuild, it keeps the owner and all fences.
void merge_missed_change(VolumeRecord& volume, const VolumeRecord& copy, Revision revision);

/// Renames `volume` so that merge_missed_change does not take it for a change since the rebuild.
void set_temporary_name(VolumeRecord& volume, std::string name);

}  // namespace evac
