#pragma once

#include "server/copy/block_copier.h"
#include "server/copy/copy_plan.h"
#include "server/copy/synchronization_context.h"

/// Chooses the member from which a synchronization copies each block.
namespace evac {

/// Returns the peers that have sent a table, best source first.
DiskList rank_sources(const SynchronizationContext& context, const TableSet& tables);

/// Tries the sources of each of `blocks` in order, until the replica has obtained it or none is
/// left. A source that fails does not stop the others; the error is then ErrorCode::unavailable.
Task<Result<void>> copy_from_sources(const SynchronizationContext& context, const TableSet& tables,
                                     BlockCopier& copier, std::vector<MissingBlock>& blocks);

/// Stores those of `blocks` whose next source holds zeros, or erases their records if that source
/// has a hole.
Task<Result<void>> store_zero_blocks(const SynchronizationContext& context, const TableSet& tables,
                                     BlockCopier& copier, std::vector<MissingBlock>& blocks);

}  // namespace evac
