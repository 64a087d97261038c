#pragma once

#include "server/hosted_disk.h"

namespace evac {

/// True if what `disk` stores of `extent` predates the membership that `entry` records. The disk
/// has then missed an entry that excluded it, or was rolled back to before that entry.
bool has_former_membership(const HostedDisk& disk, ExtentId extent, const ExtentEntry& entry);

/// Discards the state of `disk` that `update`, of the map at `revision`, makes invalid. Call it
/// before the mirror and the replica take the new entry.
void prepare_entry_change(HostedDisk& disk, const ClusterRecord& cluster,
                          const ExtentUpdate& update, Revision revision);

}  // namespace evac
