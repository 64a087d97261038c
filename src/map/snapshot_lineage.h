#pragma once

#include "map/volume_record.h"

namespace evac {

/// Applies to the rebuilt `volume` the changes of snapshots that its rebuild has missed, and that
/// the later `copy` holds. A deletion wins, and so does a lock or a hold. A missed snapshot returns
/// as unproven, if its limit is in `unknown_limits` or nothing has written to its layers since the
/// rebuild of `revision_base`.
void merge_missed_snapshots(VolumeRecord& volume, const VolumeRecord& copy, Revision revision_base);

/// For a record from the disks, whose locks and expiries can count in the cluster time of another
/// history. Gives each at least the time that it has left by the calendar. With a wrong calendar,
/// that is at most the time since the snapshot's creation, and the cluster time of its end.
void prolong_retention(VolumeRecord& volume, RetentionTime now);

}  // namespace evac
