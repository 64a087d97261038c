#pragma once

#include "disk/engine/journal_writer.h"

namespace evac::store {

/// Shares flushes of the drive's cache among the batches of copies. A flush is timed so that the
/// commit that follows it replaces one that is already scheduled.
class CacheFlusher {
 public:
  CacheFlusher(IoScheduler& scheduler, const JournalWriter& journal)
      : scheduler_(scheduler), journal_(journal) {}

  /// Waits for a flush that starts after this call. Its success shows in
  /// IoScheduler::get_cache_epoch. `is_urgent` does not wait for the journal's next commit.
  Task<void> wait_for_flush(bool is_urgent);
  /// Makes the awaited flush, if any, urgent.
  void expedite_flush();

 private:
  Task<void> run_flushes();

  IoScheduler& scheduler_;
  const JournalWriter& journal_;
  bool is_requested_ = false;
  bool is_urgent_ = false;
  TimePoint last_flush_time_;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  Signal expedited_;
  Signal completed_;
  TaskScope tasks_;
};

}  // namespace evac::store
