#pragma once

#include "client/operation_retrier.h"
#include "protocol/lease_messages.h"

namespace evac {

/// Returns true if `blocks` have data, and one of `recipients` may lack the space for it, or they
/// are too few to acknowledge it. A probe of unavailable members thus carries no data, which they
/// could store although the write ends with ErrorCode::no_space.
bool needs_space_lease(const DiskDirectory& directory, const DiskList& recipients,
                       std::span<const Block> blocks);

/// Has the nearly full ones of `recipients` lease space for the run `blocks`. It fails as the write
/// would, but before any replica has its data. After a success, `round` is empty again.
Task<Result<void>> lease_space(OperationRetrier& retrier, ReplicaSelector& selector,
                               BlockOperation& operation, ReplicaRound& round,
                               const DiskList& recipients, std::span<const Block> blocks);

}  // namespace evac
