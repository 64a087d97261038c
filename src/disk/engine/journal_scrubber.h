#pragma once

#include "disk/engine/journal_writer.h"

namespace evac::store {

/// Reads both copies of every page of the current half. A damaged copy is replaced by the other
/// one; if both are damaged, the journal is written again from memory. Returns the number of
/// damaged copies, once they are repaired.
Task<Result<uint32_t>> scrub_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal);

/// What the read-backs of one journal share.
struct JournalReadBack {
  /// The first page that has not been read since it was written.
  uint64_t unread_sequence = 0;
  /// Reads at most one chunk at a time. A bad sector stalls the disk, which can cancel the caller,
  /// so this scope owns the read.
  TaskScope chunk_read;
};

/// Implements BlockStore::read_back_journal.
Task<Result<void>> read_back_journal(const Layout& layout, IoScheduler& scheduler,
                                     JournalWriter& journal, IoPriority priority,
                                     uint64_t sequence_limit, JournalReadBack& state);

}  // namespace evac::store
