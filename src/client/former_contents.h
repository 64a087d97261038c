#pragma once

#include <set>

#include "client/operation_retrier.h"

namespace evac {

/// A write that some members can have stored, although another one has had no space.
struct RefusedWrite {
  /// The first version under which it was sent, and when.
  Version version;
  TimePoint send_time;
  std::set<DiskId> possible_holders;
};

/// Returns what the `block_count` blocks from that of `operation` on have held before a write whose
/// lowest version is `version`. That needs a member which has every saved version, but no block of
/// the write.
Task<Result<std::vector<Block>>> read_former_contents(OperationRetrier& retrier,
                                                      BlockOperation operation,
                                                      uint32_t block_count, Version version);

/// Succeeds if no holder has served `refused` to a reader or a peer. They then withhold it from
/// readers while the sender writes `undo_version`.
Task<Result<void>> withhold_write(OperationRetrier& retrier, BlockOperation operation,
                                  uint32_t block_count, const RefusedWrite& refused,
                                  Version undo_version);

}  // namespace evac
