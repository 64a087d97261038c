#pragma once

#include "server/copy/copy_plan.h"
#include "server/hosted_disk.h"

namespace evac {

/// The space that a synchronization holds for the holes that it fills.
struct CopySpace {
  std::vector<std::unique_ptr<BlockStore::Reservation>> reservations;
  /// The highest version that does not fit, or zero.
  Version omitted_version;
};

/// Reserves space of `space_class` for `missing_blocks`, and erases those from the list that were
/// never acknowledged and do not fit; see "Full disks" in docs/protocol.md.
Result<CopySpace> reserve_copy_space(HostedDisk& disk, const Replica& replica,
                                     const TableSet& tables, SpaceClass space_class,
                                     std::vector<MissingBlock>& missing_blocks);

}  // namespace evac
