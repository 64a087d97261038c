#pragma once

#include "client/operation_retrier.h"

namespace evac {

/// Returns what the `block_count` blocks from that of `operation` on have held before a write whose
/// lowest version is `version`. That needs a member which has every saved version, but no block of
/// the write.
Task<Result<std::vector<Block>>> read_former_contents(OperationRetrier& retrier,
                                                      BlockOperation operation,
                                                      uint32_t block_count, Version version);

}  // namespace evac
