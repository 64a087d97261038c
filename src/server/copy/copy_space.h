#pragma once

#include "server/copy/copy_plan.h"
#include "server/copy/synchronization_context.h"

namespace evac {

/// The space that a synchronization holds for the holes that it fills.
struct CopySpace {
  std::vector<std::unique_ptr<BlockStore::Reservation>> reservations;
  /// The indices of the blocks that do not fit, and that a rollback can have removed.
  std::set<uint32_t> unverified_blocks;
  /// The reservation error of `unverified_blocks`, if there are any.
  Result<void> status;
};

/// Reserves space of `space_class` for `missing_blocks`, and erases those from the list that do not
/// fit and are not required; see "Full disks" in docs/design/synchronization.md.
Result<CopySpace> reserve_copy_space(const SynchronizationContext& context, const TableSet& tables,
                                     SpaceClass space_class,
                                     std::vector<MissingBlock>& missing_blocks);

}  // namespace evac
