#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "simulation/scenario/block_content.h"

namespace evac::simulation {

/// A read or write of one block, as its client saw it. Times are virtual.
struct Operation {
  bool is_write = false;
  SegmentRange range;
  /// The value read or written, in the segments of `range`.
  BlockValue value{};
  Duration start{};
  /// When the client saw the result, gave up or crashed.
  Duration end = Duration::max();
  /// Otherwise a read says nothing, and a write may or may not take effect.
  bool is_successful = false;
  /// See OwnershipMonitor::Connection.
  uint64_t connection_number = 0;
};

std::string format_operation(const Operation& operation);

/// Checks that the operations on one block, initially zeros, are linearizable. An unsuccessful
/// write can take effect at any later time, but cannot overwrite a write that started after its
/// end.
Result<void> check_linearizability(std::vector<Operation> operations);

/// The same for a block whose short set was given up at `loss_time`. Every acknowledged write
/// stays, but the reads before that time no longer decide whether an unsuccessful one took effect.
Result<void> check_linearizability(std::vector<Operation> operations, Duration loss_time);

}  // namespace evac::simulation
