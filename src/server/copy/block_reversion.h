#pragma once

#include "protocol/table_set.h"
#include "server/shard_state.h"

/// A reversion replaces a version that was neither saved nor visible with a
/// lower one; see "Reversion" in docs/protocol.md.
namespace evac {

/// Reverts the blocks of `replica` that are corrupt, or can stem from a former membership, if
/// `tables`, all of `observed`, permit it. Returns true if there was one. The replica is then
/// unverified, and must synchronize again.
Task<Result<bool>> revert_corrupt_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                         const ObservedEntry& observed, const TableSet& tables);

/// Erases the disproved blocks of salvaged members from `tables`, and those of `replica` from its
/// disk. If it has one, the error is ErrorCode::retry. Fails with ErrorCode::unavailable if a
/// salvaged version is ambiguous (Quorum::is_ambiguous).
Task<Result<void>> revert_disproved_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                           const ObservedEntry& observed, TableSet& tables);

/// Sets the `reversion_revision` of `replica` once its reversions have ended. A synchronization
/// calls it before it requests tables.
Task<Result<void>> complete_reversion(ShardState& shard, const HostedDisk& disk, Replica& replica);

}  // namespace evac
