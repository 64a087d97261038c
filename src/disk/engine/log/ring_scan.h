#pragma once

#include <deque>

#include "disk/engine/io_scheduler.h"
#include "disk/engine/log/frame_format.h"

namespace evac::store {

/// A frame that a replay can need.
struct RetainedFrame {
  uint64_t sequence = 0;
  uint64_t stream = 0;
  LoggedBlock logged;
};

struct RingContents {
  /// The valid header with the highest sequence. Its sequence is 0 if the ring has no frame.
  FrameHeader last_header;
  /// Those of the streams that `last_header` lists, by sequence. A relocated one can occur twice.
  std::vector<RetainedFrame> frames;
  /// The bad frames of an unmarked last request. Those without their header come first.
  std::deque<uint64_t> torn_sequences;
  /// Acknowledged frames can be missing.
  bool is_lost = false;
  /// By position.
  std::vector<bool> has_valid_header;
};

/// Reads the ring of `layout`, and applies the recovery rules of docs/design/write-log.md. Fails
/// with ErrorCode::unavailable if the whole device fails its reads.
Task<Result<RingContents>> scan_ring(const Layout& layout, IoScheduler& scheduler);

}  // namespace evac::store
