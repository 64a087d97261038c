#pragma once

#include "base/result.h"
#include "disk/engine/commit_position.h"
#include "protocol/block.h"
#include "runtime/task.h"

namespace evac {

/// The verification and the commit position of one disk's journal.
class JournalControl {
 public:
  virtual ~JournalControl() = default;

  /// Verifies both copies of the journal and repairs them. Returns the number of damaged pages.
  virtual Task<Result<uint32_t>> scrub_journal() = 0;
  /// Succeeds once every page with a committed record has been read from the disk. If a page has no
  /// intact copy, rewrites the journal and returns ErrorCode::io_error. Omits the pages from
  /// `end_sequence` on.
  virtual Task<Result<void>> read_back_journal(IoPriority priority,
                                               uint64_t end_sequence = UINT64_MAX) = 0;
  /// Returns the end of the journal that the opening found.
  virtual store::CommitPosition get_opening_position() const = 0;
  /// Calls `observer` at once, and after each commit before any method reports its changes.
  virtual void set_commit_observer(store::CommitObserver observer) = 0;
};

}  // namespace evac
