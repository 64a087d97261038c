#pragma once

#include "client/operation_retrier.h"
#include "protocol/lease_messages.h"

namespace evac {

/// Returns the members to which an attempt sends the run `blocks`, once the nearly full ones have
/// leased space for its data. It fails as the write would, but before any replica has that data.
/// After a success, `round` is empty again.
Task<Result<DiskList>> prepare_recipients(OperationRetrier& retrier, ReplicaSelector& selector,
                                          BlockOperation& operation, ReplicaRound& round,
                                          std::span<const Block> blocks);

}  // namespace evac
