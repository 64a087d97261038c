#pragma once

#include "client/operation_retrier.h"
#include "protocol/table_set.h"

namespace evac {

/// A write to a shared volume that replicas can have stored before a write fence overtook it.
struct OvertakenWrite {
  ExtentRange range;
  Version version;
  bool is_trim = false;
  /// The disks that can have admitted it. Absent unless all of them had granted `version` before.
  std::optional<DiskList> possible_holders;
};

Error make_overtaken_error(ExtentId extent, Version version);

/// Evaluates the members' tables for find_discarded_ranges. Returns nothing if the outcome of a
/// block is unknown.
std::optional<std::vector<ExtentRange>> list_discarded_ranges(const TableSet& tables,
                                                              const ExtentEntry& entry,
                                                              const OvertakenWrite& write);

/// Returns the ranges of `write` that no read has returned and no replica can still store, and that
/// can therefore be repeated. Fails unless all of its other blocks are saved.
Task<Result<std::vector<ExtentRange>>> find_discarded_ranges(OperationRetrier& retrier,
                                                             BlockOperation operation,
                                                             OvertakenWrite write);

}  // namespace evac
