#pragma once

#include "disk/engine/commit_position.h"
#include "disk/engine/journal_format.h"
#include "disk/engine/log/frame_format.h"
#include "disk/engine/log/write_log.h"

namespace evac::store {

/// The frames that an opening disk must destage.
struct ReplayedFrames {
  std::vector<LoggedBlock> blocks;
  /// The end of each bound stream.
  std::vector<StreamPosition> positions;
  /// Acknowledged frames can be missing for good.
  bool has_damaged_ring = false;
  /// Those of the rings that can still appear.
  std::vector<LogBinding> missing_bindings;
};

/// Waits for the rings that `state` names, and returns the frames that the journal lacks. `log` is
/// null if the store has no write log, which loses all rings.
Task<ReplayedFrames> fetch_logged_frames(LogState state, WriteLog* log);

}  // namespace evac::store
