#pragma once

#include <deque>
#include <span>

#include "disk/engine/io_scheduler.h"
#include "disk/engine/journal_format.h"
#include "disk/engine/layout.h"
#include "runtime/task_scope.h"

namespace evac::store {

/// Counts the records appended since start-up. A record is durable once the durable position has
/// reached the position that append_record returned.
using JournalPosition = uint64_t;

/// Queues records and writes them in group commits. When a half is long enough, it continues in the
/// other half and adds part of a snapshot to each commit, until the older half is not needed.
class JournalWriter {
 public:
  /// The state that the journal stores.
  class Source {
   public:
    virtual ~Source() = default;
    /// Called before each write; can append records.
    virtual void prepare_commit() = 0;
    /// Called when the durable position has advanced, before any waiter resumes.
    virtual void complete_commit() = 0;
    /// An upper bound of the encoded size of a snapshot.
    virtual uint64_t get_snapshot_size() const = 0;
    /// Appends one snapshot record and returns the block after it, or appends the state outside the
    /// index and returns nothing if no block is left from `cursor` on.
    virtual std::optional<BlockKey> append_snapshot_record(BlockKey cursor) = 0;
  };

  JournalWriter(const Layout& layout, IoScheduler& scheduler, Source& source, JournalTail tail);

  /// The record is written with the next commit; appending alone starts none until pages are full.
  JournalPosition append_record(const JournalRecord& record);
  /// Appends as many records of `type` as `slots` needs.
  JournalPosition append_slots(RecordType type, std::span<const uint32_t> slots);
  JournalPosition get_appended_position() const { return appended_position_; }
  bool is_durable(JournalPosition position) const { return position <= durable_position_; }

  /// Starts a commit of everything appended so far.
  void request_commit();
  /// Commits up to `position`. After an error the records stay queued and can become durable later.
  Task<Result<void>> commit(JournalPosition position);
  /// True while writers must commit before they append more.
  bool is_backlogged() const { return queue_.size() > backlog_page_limit_; }
  bool has_failed() const { return has_failed_ || scheduler_.get_device().is_dead(); }

  /// The largest get_snapshot_size() for which a rotation is certain to fit in one half.
  uint64_t get_snapshot_size_limit() const;
  Revision get_map_revision() const { return tail_.map_revision; }
  void raise_map_revision(Revision revision);

 private:
  struct QueuedPage {
    std::string records;
    uint32_t record_count = 0;
  };

  Task<void> run_commits();
  Task<bool> write_commit(IoStream& stream);
  Task<bool> write_pages(IoStream& stream, uint64_t offset, const std::vector<Buffer>& pages);
  void rotate_if_due();
  void advance_snapshot();
  Buffer build_next_page(uint64_t commit_sequence);

  const Layout& layout_;
  IoScheduler& scheduler_;
  Source& source_;
  JournalTail tail_;
  const uint64_t session_id_ = get_random()();
  const size_t backlog_page_limit_;

  std::deque<QueuedPage> queue_;
  JournalPosition appended_position_ = 0;
  JournalPosition requested_position_ = 0;
  JournalPosition durable_position_ = 0;
  JournalPosition snapshot_end_position_ = 0;
  /// Bytes appended since the snapshot last advanced.
  uint64_t unmatched_size_ = 0;
  /// The current commit has failed kMaximumAttempts times and is still being retried.
  bool is_stalled_ = false;
  bool has_failed_ = false;
  Signal commit_requested_;
  Signal progressed_;
  TaskScope tasks_;
};

}  // namespace evac::store
