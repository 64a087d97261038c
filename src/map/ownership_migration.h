#pragma once

#include "map/records.h"

namespace evac {

/// Derives `volume.sessions` from the fields of formats 1 to 3. The export name of the present
/// writer stays eligible, and so does one that was printed since the latest writer ended. None that
/// those formats refused becomes eligible. Has no effect on a record of format 4.
void migrate_volume_ownership(VolumeRecord& volume);

}  // namespace evac
