#pragma once

#include "protocol/table_set.h"
#include "server/copy/synchronization_context.h"

/// A reversion replaces a version that was never saved with a lower one; see "Reversion" in
/// docs/design/synchronization.md. The replica must then synchronize again, so a function that has
/// reverted a block fails with ErrorCode::retry.
namespace evac {

/// Reverts the corrupt blocks of the replica that are above the read floor of `tables`.
Task<Result<void>> revert_corrupt_blocks(const SynchronizationContext& context,
                                         const TableSet& tables);

/// Erases the disproved blocks of salvaged members from `tables`, and reverts those of the replica.
/// Fails with ErrorCode::unavailable if a salvaged version is ambiguous.
Task<Result<void>> revert_disproved_blocks(const SynchronizationContext& context, TableSet& tables);

/// Leaves TrustState::reverting once the store has ended the reversions. A synchronization calls it
/// before it requests tables.
Task<Result<void>> complete_reversion(const SynchronizationContext& context);

}  // namespace evac
