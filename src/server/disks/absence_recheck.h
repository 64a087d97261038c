#pragma once

#include "map/records.h"
#include "server/storage_shard.h"

namespace evac {

/// A device can briefly return zeros or garbage. If the disk that `records` have at the path of
/// `specification` was found nowhere, reads the superblock there again at doubling intervals, for
/// about an hour. A missing path gets a minute to appear. Returns true once it is that disk's.
Task<bool> recheck_absent_disk(ServerContext& context, DiskSpecification specification,
                               std::vector<DiskRecord> records);

/// Completes when the path of `specification` holds a closed disk whose ring another disk has yet
/// to replay. `records` can change meanwhile. Precondition: the server has a write log.
Task<void> wait_for_missing_host(ServerContext& context, DiskSpecification specification,
                                 const std::vector<DiskRecord>& records);

}  // namespace evac
