#pragma once

#include "disk/engine/journal_reader.h"

namespace evac::store {

struct RecoveredState : JournalState {
  /// The blocks whose index entry differs from the journal.
  std::vector<BlockKey> unjournaled_blocks;
};

/// Rebuilds the index from the journal and the armed slots. Writes nothing. No two blocks of the
/// result have the same slot.
Task<Result<RecoveredState>> recover_state(Device& device, const Layout& layout);

}  // namespace evac::store
