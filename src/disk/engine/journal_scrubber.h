#pragma once

#include "disk/engine/journal_writer.h"

namespace evac::store {

/// Reads both copies of every page of the current half. A damaged copy is replaced by the other
/// one; if both are damaged, the journal is written again from memory. Returns the number of
/// damaged copies, once they are repaired.
Task<Result<uint32_t>> scrub_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal);

/// Implements BlockStore::read_back_journal. Concurrent calls share `unread_sequence`, the first
/// page that has not been read since it was written.
Task<Result<void>> read_back_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal, IoPriority priority,
                                     uint64_t& unread_sequence);

}  // namespace evac::store
