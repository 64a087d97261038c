#pragma once

#include "disk/engine/io_scheduler.h"
#include "disk/engine/log/frame_format.h"

namespace evac::store {

struct RingContents {
  /// The highest sequence of a valid header.
  uint64_t last_sequence = 0;
  /// The streams that the last header lists. A frame number can occur more than once.
  std::map<uint64_t, RecoveredStream> streams;
  /// By position.
  std::vector<bool> has_valid_header;
};

/// Reads the ring of `layout`, and applies the recovery rules of docs/write-log.md. Fails with
/// ErrorCode::unavailable if the whole device fails its reads.
Task<Result<RingContents>> scan_ring(const Layout& layout, IoScheduler& scheduler);

}  // namespace evac::store
