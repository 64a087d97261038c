#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "simulation/scenario/block_content.h"

namespace evac::simulation {

/// The opening of an ordinary volume that a write went through.
struct Attachment {
  /// True if this is `other`, or certainly has a higher generation.
  bool is_at_least(const Attachment& other) const {
    return open_end == other.open_end || open_start > other.open_end;
  }

  Duration open_start{};
  Duration open_end{};
  /// Empty unless the history is checked by an OwnershipMonitor.
  std::string host;
};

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
  /// Absent on a shared volume.
  std::optional<Attachment> attachment;
};

std::string format_operation(const Operation& operation);

/// Checks that the operations on one block, initially zeros, are linearizable. An unsuccessful
/// write can take effect at any later time, but cannot overwrite a write that started after its
/// end. On an ordinary volume, that holds only for writes of the same or a later attachment.
Result<void> check_linearizability(std::vector<Operation> operations);

}  // namespace evac::simulation
