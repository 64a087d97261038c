#pragma once

#include <deque>
#include <span>

#include "disk/engine/commit_position.h"
#include "disk/engine/io_scheduler.h"
#include "disk/engine/journal_page.h"
#include "runtime/task_scope.h"

namespace evac::store {

/// Counts the records appended since start-up. A record is durable once the durable position has
/// reached the position that append_record returned.
using JournalPosition = uint64_t;

/// The pages of one half whose copies have both been written.
struct WrittenPages {
  uint64_t get_end_sequence() const { return first_sequence + page_count; }

  JournalHalf half;
  uint64_t first_sequence = 0;
  uint32_t page_count = 0;
};

/// Queues records and writes them in group commits. When a half is long enough, it continues in the
/// other half and adds part of a checkpoint to each commit, until the older half is not needed.
class JournalWriter {
 public:
  /// The state that the journal stores.
  class Source {
   public:
    virtual ~Source() = default;
    /// Called when the durable position has advanced, before any waiter resumes.
    virtual void complete_commit() = 0;
    /// An upper bound of the encoded size of a checkpoint.
    virtual uint64_t get_checkpoint_size() const = 0;
    /// See CheckpointBuilder::append_next_record.
    virtual std::optional<CheckpointCursor> append_checkpoint_record(
        const CheckpointCursor& cursor) = 0;
  };

  JournalWriter(const Layout& layout, IoScheduler& scheduler, Source& source, JournalTail tail);

  /// The record is written with the next commit; appending alone starts none until pages are full.
  JournalPosition append_record(const JournalRecord& record);
  JournalPosition get_appended_position() const { return appended_position_; }
  JournalPosition get_durable_position() const { return durable_position_; }
  bool is_durable(JournalPosition position) const { return position <= durable_position_; }

  /// Starts a commit of everything appended so far.
  void request_commit();
  /// Makes everything appended so far durable within a second, by an earlier commit if there is
  /// one.
  void schedule_commit();
  /// The position up to which a commit has been requested or scheduled.
  JournalPosition get_scheduled_position() const {
    return std::max(requested_position_, scheduled_position_);
  }
  /// The time at which the scheduled commit starts, or TimePoint::max().
  TimePoint get_commit_deadline() const { return commit_deadline_; }
  /// Commits up to `position`. After an error the records stay queued and can become durable later.
  Task<Result<void>> commit(JournalPosition position);
  /// True while writers must commit before they append more.
  bool is_backlogged() const { return queue_.size() > backlog_page_limit_; }
  bool has_failed() const { return has_failed_ || scheduler_.get_device().is_dead(); }

  uint64_t get_queued_size() const { return queued_size_; }

  /// The largest checkpoints of the index and of the key-value records for which a rotation is
  /// certain to fit in one half.
  uint64_t get_index_size_limit() const;
  uint64_t get_record_size_limit() const { return get_index_size_limit() / 2; }
  Revision get_map_revision() const { return tail_.map_revision; }
  void raise_map_revision(Revision revision);
  CommitPosition get_opening_position() const { return opening_position_; }
  void set_commit_observer(CommitObserver observer);

  WrittenPages get_written_pages() const { return written_pages_; }
  /// Returns the half with the first page from `sequence` on that an opening would replay.
  WrittenPages find_needed_pages(uint64_t sequence) const {
    return older_pages_ && sequence < written_pages_.first_sequence ? *older_pages_
                                                                    : written_pages_;
  }
  /// False once the journal has continued in the other half.
  bool is_current(const WrittenPages& pages) const {
    return pages.first_sequence == tail_.sequence - tail_.page_index;
  }
  /// Precondition: the page belongs to the current half.
  void repair_page(PageRepair repair);
  /// Writes the whole state again, in the other half.
  void request_rewrite();
  /// True while a checkpoint is due or incomplete.
  bool is_rewriting() const;
  /// Completes when all repairs and rewrites have.
  Task<Result<void>> wait_for_repairs();

 private:
  Task<void> run_commits();
  Task<void> wait_for_work();
  Task<void> write_repairs(IoStream& stream);
  Task<bool> write_commit(IoStream& stream);
  Task<bool> write_pages(IoStream& stream, uint64_t offset, std::vector<Buffer> pages);
  /// Returns the copy that was written, or nothing if the device has died.
  Task<std::optional<uint32_t>> write_first_copy(IoStream& stream, uint32_t page_index,
                                                 const std::vector<Buffer>& pages);
  /// Returns the index below which the pages of the next commit must lie.
  uint32_t get_page_limit() const;
  bool is_checkpoint_complete() const {
    return !tail_.checkpoint_cursor && is_durable(checkpoint_end_position_);
  }
  void rotate_if_due();
  void advance_checkpoint();
  Task<void> erase_older_end_marker(IoStream& stream);
  void erase_older_half();
  Buffer build_next_page(uint64_t commit_sequence);
  Result<void> check_progress() const;

  const Layout& layout_;
  IoScheduler& scheduler_;
  Source& source_;
  JournalTail tail_;
  WrittenPages written_pages_;
  /// Set from a rotation by this object until the checkpoint is complete.
  std::optional<WrittenPages> older_pages_;
  const uint64_t session_id_ = get_random()();
  const size_t backlog_page_limit_;
  const CommitPosition opening_position_{tail_.replayed_session_id, tail_.sequence,
                                         tail_.previous_checksum};
  CommitPosition commit_position_{session_id_, tail_.sequence, tail_.previous_checksum};
  CommitObserver commit_observer_;

  std::deque<PageContents> queue_;
  uint64_t queued_size_ = 0;
  JournalPosition appended_position_ = 0;
  JournalPosition requested_position_ = 0;
  JournalPosition scheduled_position_ = 0;
  JournalPosition durable_position_ = 0;
  JournalPosition checkpoint_end_position_ = 0;
  TimePoint commit_deadline_ = TimePoint::max();
  bool is_rewrite_requested_ = false;
  /// The checkpoint then advances without a pause between its commits.
  bool is_rewrite_awaited_ = false;
  /// Bytes appended since the checkpoint last advanced.
  uint64_t unmatched_size_ = 0;
  /// The current commit has failed kMaximumAttempts times and is still being retried.
  bool is_stalled_ = false;
  bool has_failed_ = false;
  Signal commit_requested_;
  Signal progressed_;
  TaskScope tasks_;
};

/// Writes the first page of an empty journal. A disk without one is damaged.
Task<Result<void>> initialize_journal(Device& device, const Layout& layout);

}  // namespace evac::store
