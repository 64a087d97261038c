#pragma once

#include "server/hosted_disk.h"

/// Applies the entries of the map to one disk; see "Joins" in docs/design/synchronization.md.
namespace evac {

/// True if the replica, entry or data that `disk` has of `extent` predates the join that `entry`
/// records. The disk has then missed an entry that excluded it, or was rolled back to before it.
bool has_former_membership(const HostedDisk& disk, ExtentId extent, const ExtentEntry& entry);

/// Stores the records of `update` on `disk`, updates its replicas, and frees the copies that the
/// map no longer needs.
void update_memberships(HostedDisk& disk, const ClusterRecord& cluster,
                        const HeartbeatRequest::Response& update, bool is_snapshot);

}  // namespace evac
