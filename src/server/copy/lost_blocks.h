#pragma once

#include "server/copy/copy_plan.h"
#include "server/copy/synchronization_context.h"

/// The blocks that no source has supplied; see "Unreadable blocks" in
/// docs/design/synchronization.md.
namespace evac {

/// Fails with ErrorCode::corrupt unless the synchronization may complete with the local state of
/// each of `blocks`. `is_exhaustive` says that no member is left to ask.
Result<void> check_missing_blocks(const SynchronizationContext& context,
                                  const std::vector<MissingBlock>& blocks, bool is_exhaustive);

/// Stores the versions of the unreadable ones of `blocks` without data, or adds the local block to
/// Replica::kept_blocks. Precondition: no member is left to ask.
Task<Result<void>> store_lost_blocks(const SynchronizationContext& context,
                                     const std::vector<MissingBlock>& blocks,
                                     SpaceClass space_class);

}  // namespace evac
