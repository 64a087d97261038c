#pragma once

#include "disk/engine/journal_writer.h"

namespace evac::store {

enum class FlushUrgency : uint8_t {
  /// While the disk serves clients, waits for the flush of the next destaging round.
  planned,
  /// Waits for the journal's next commit, if one is scheduled.
  shared,
  urgent,
};

/// Shares flushes of the drive's cache among the batches of copies. A flush is timed so that the
/// commit that follows it replaces one that is already scheduled.
class CacheFlusher {
 public:
  CacheFlusher(IoScheduler& scheduler, const JournalWriter& journal)
      : scheduler_(scheduler), journal_(journal) {}

  /// Waits for a flush that starts after this call. Its success shows in
  /// IoScheduler::get_cache_epoch.
  Task<void> wait_for_flush(FlushUrgency urgency);
  /// Makes the awaited flush, if any, urgent.
  void expedite_flush();

 private:
  Task<void> run_flushes();

  IoScheduler& scheduler_;
  const JournalWriter& journal_;
  bool is_requested_ = false;
  FlushUrgency urgency_ = FlushUrgency::planned;
  TimePoint last_flush_time_;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  Signal expedited_;
  Signal completed_;
  TaskScope tasks_;
};

}  // namespace evac::store
