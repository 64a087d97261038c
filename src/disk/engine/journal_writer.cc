#include "disk/engine/journal_writer.h"

#include <algorithm>

#include "base/log.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

constexpr size_t kMaximumCommitPages = 64;
/// This many full pages start a commit.
constexpr size_t kEagerCommitPages = 8;
constexpr size_t kMaximumBacklogPages = 64;
/// A half is used up to this length even if the index is small.
constexpr uint64_t kMinimumRotationPages = 1024;
/// Checkpoint bytes for each byte of other records, which bounds a half at 5/3 of the checkpoint.
constexpr uint64_t kCheckpointRatio = 4;
constexpr Duration kStalledRetryInterval = 100ms;
/// Leaves a disk the time to complete the commit within a second.
constexpr Duration kCommitDelay = 950ms;

}  // namespace

JournalWriter::JournalWriter(const Layout& layout, IoScheduler& scheduler, Source& source,
                             JournalTail tail)
    : layout_(layout),
      scheduler_(scheduler),
      source_(source),
      tail_(std::move(tail)),
      written_pages_{tail_.half, tail_.sequence - tail_.page_index, tail_.page_index},
      backlog_page_limit_(std::min<size_t>(layout.half_page_count / 8, kMaximumBacklogPages)) {
  tasks_.spawn(run_commits());
}

JournalPosition JournalWriter::append_record(const JournalRecord& record) {
  size_t previous_size = queue_.empty() ? 0 : queue_.back().records.size();
  if (queue_.empty() || !queue_.back().add_record(record)) {
    if (queue_.size() >= std::min(backlog_page_limit_ / 2, kEagerCommitPages)) request_commit();
    queue_.emplace_back();
    previous_size = 0;
    EVAC_CHECK(queue_.back().add_record(record));
  }
  const size_t size = queue_.back().records.size() - previous_size;
  queued_size_ += size;
  unmatched_size_ += size;
  return ++appended_position_;
}

void JournalWriter::request_commit() {
  requested_position_ = appended_position_;
  commit_requested_.notify_all();
}

void JournalWriter::schedule_commit() {
  scheduled_position_ = appended_position_;
  if (commit_deadline_ != TimePoint::max()) return;
  commit_deadline_ = get_now() + kCommitDelay;
  commit_requested_.notify_all();
}

Task<Result<void>> JournalWriter::commit(JournalPosition position) {
  requested_position_ = std::max(requested_position_, position);
  commit_requested_.notify_all();
  while (!is_durable(position)) {
    EVAC_CO_TRY(check_progress());
    co_await progressed_.wait();
  }
  co_return {};
}

Result<void> JournalWriter::check_progress() const {
  if (!is_stalled_ && !has_failed()) return {};
  return make_error(ErrorCode::io_error, "cannot write the journal: disk_uuid={}", layout_.uuid);
}

uint64_t JournalWriter::get_index_size_limit() const {
  return uint64_t{layout_.half_page_count} * kRecordCapacity / 3;
}

void JournalWriter::raise_map_revision(Revision revision) {
  tail_.map_revision = std::max(tail_.map_revision, revision);
}

void JournalWriter::set_commit_observer(CommitObserver observer) {
  commit_observer_ = std::move(observer);
  commit_observer_(commit_position_);
}

void JournalWriter::repair_page(PageRepair repair) {
  tail_.repairs.push_back(std::move(repair));
  commit_requested_.notify_all();
}

void JournalWriter::request_rewrite() {
  is_rewrite_requested_ = true;
  commit_requested_.notify_all();
}

Task<Result<void>> JournalWriter::wait_for_repairs() {
  while (!tail_.repairs.empty() || is_rewriting()) {
    EVAC_CO_TRY(check_progress());
    is_rewrite_awaited_ = true;
    commit_requested_.notify_all();
    co_await progressed_.wait();
  }
  co_return {};
}

bool JournalWriter::is_rewriting() const {
  return !is_checkpoint_complete() || is_rewrite_requested_;
}

Task<void> JournalWriter::run_commits() {
  while (!has_failed_) {
    co_await wait_for_work();
    IoStream stream(scheduler_, JournalCommitTag{});
    if (tail_.repairs.empty()) {
      co_await stream.acquire();
      co_await yield_round();  // Collects the records of the other writes of this round.
      has_failed_ = !co_await write_commit(stream);
    } else {
      co_await write_repairs(stream);
    }
    progressed_.notify_all();
  }
}

Task<void> JournalWriter::wait_for_work() {
  while (tail_.repairs.empty() && is_durable(requested_position_)) {
    if (is_rewriting()) schedule_commit();
    is_rewrite_awaited_ &= is_rewriting();
    if (is_rewrite_awaited_ || commit_deadline_ <= get_now()) co_return;
    co_await commit_requested_.wait_until(commit_deadline_);
  }
}

Task<void> JournalWriter::write_repairs(IoStream& stream) {
  // The list can grow meanwhile.
  for (size_t index = 0; index < tail_.repairs.size(); ++index) {  // NOLINT(modernize-loop-convert)
    co_await stream.acquire();
    co_await write_pages(stream, tail_.repairs[index].offset, {tail_.repairs[index].page});
    stream.release();
  }
  tail_.repairs.clear();
}

Task<bool> JournalWriter::write_commit(IoStream& stream) {
  rotate_if_due();
  advance_checkpoint();
  const size_t page_count =
      std::min<size_t>({queue_.size(), kMaximumCommitPages, get_page_limit() - tail_.page_index});
  if (page_count == 0) {
    log_message(LogLevel::error, "journal half is full before its checkpoint ended: disk_uuid={}",
                layout_.uuid);
    co_return false;
  }
  const uint32_t page_index = tail_.page_index;
  const uint64_t commit_sequence = tail_.sequence;
  JournalPosition end_position = durable_position_;
  std::vector<Buffer> pages;
  for (size_t count = 0; count < page_count; ++count) {
    end_position += queue_.front().record_count;
    pages.push_back(build_next_page(commit_sequence));
  }
  if (tail_.page_index < layout_.half_page_count) {
    pages.push_back(build_end_marker(layout_.uuid, tail_.sequence, tail_.previous_checksum));
  }
  if (end_position >= scheduled_position_) commit_deadline_ = TimePoint::max();
  const std::optional<uint32_t> copy = co_await write_first_copy(stream, page_index, pages);
  if (!copy) co_return false;
  // If the sectors of the second copy cannot be written, scrubbing finds out.
  co_await stream.acquire();
  co_await write_pages(stream, get_copy_offset(layout_, tail_.half, page_index, *copy ^ 1U),
                       std::move(pages));
  co_await erase_older_end_marker(stream);
  commit_position_ = {session_id_, tail_.sequence, tail_.previous_checksum};
  if (commit_observer_) commit_observer_(commit_position_);
  durable_position_ = end_position;
  source_.complete_commit();
  written_pages_ = {tail_.half, tail_.sequence - tail_.page_index, tail_.page_index};
  erase_older_half();
  co_return true;
}

Task<bool> JournalWriter::write_pages(IoStream& stream, uint64_t offset,
                                      std::vector<Buffer> pages) {
  for (uint32_t attempt = 1; !co_await stream.write(offset, pages); ++attempt) {
    if (attempt == kMaximumAttempts || has_failed()) co_return false;
    co_await stream.acquire();
  }
  co_return true;
}

/// Retries for as long as the device lives, so that the store outlasts any period of write errors.
Task<std::optional<uint32_t>> JournalWriter::write_first_copy(IoStream& stream, uint32_t page_index,
                                                              const std::vector<Buffer>& pages) {
  uint32_t copy = 0;
  while (!co_await write_pages(stream, get_copy_offset(layout_, tail_.half, page_index, copy),
                               pages)) {
    if (has_failed()) co_return std::nullopt;
    copy ^= 1U;
    if (copy == 0) {
      is_stalled_ = true;
      progressed_.notify_all();
      stream.release();
      co_await sleep_for(kStalledRetryInterval);
    }
    co_await stream.acquire();
  }
  is_stalled_ = false;
  co_return copy;
}

/// Otherwise the journal would seem to end in the older half if the newer one were destroyed.
Task<void> JournalWriter::erase_older_end_marker(IoStream& stream) {
  const std::optional<uint32_t> end_index = std::exchange(tail_.older_end_index, {});
  if (!end_index || *end_index == layout_.half_page_count) co_return;
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    co_await stream.acquire();
    co_await write_pages(stream, get_copy_offset(layout_, *tail_.older_half, *end_index, copy),
                         {get_zero_block().slice(0, kPageSize)});
  }
}

/// Otherwise the older half would pass for the journal if the newer one were destroyed.
void JournalWriter::erase_older_half() {
  if (!tail_.older_half || !is_checkpoint_complete()) return;
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    repair_page({get_copy_offset(layout_, *tail_.older_half, 0, copy),
                 get_zero_block().slice(0, kPageSize)});
  }
  tail_.older_half.reset();
  older_pages_.reset();
}

uint32_t JournalWriter::get_page_limit() const {
  // Only a checkpoint, which cannot continue in the other half, may take the end marker's page.
  return layout_.half_page_count - (is_checkpoint_complete() ? 1 : 0);
}

void JournalWriter::rotate_if_due() {
  if (!is_checkpoint_complete()) return;
  // The second limit applies once the index has shrunk.
  const uint64_t useful_pages = std::min(uint64_t{tail_.checkpoint_page_count} * 5 / 4,
                                         2 * source_.get_checkpoint_size() / kRecordCapacity);
  const uint64_t page_limit =
      std::min<uint64_t>(std::max(useful_pages, kMinimumRotationPages), get_page_limit());
  if (tail_.page_index < page_limit && !is_rewriting()) return;
  is_rewrite_requested_ = false;
  older_pages_ = written_pages_;
  tail_.start_other_half();
}

void JournalWriter::advance_checkpoint() {
  // Each commit can also leave most of its last page unused.
  const uint64_t matching_size = kCheckpointRatio * (unmatched_size_ + kRecordCapacity);
  // Few commits keep a checkpoint short to replay. One that nobody waits for can be the largest.
  const uint64_t quarter_count = is_durable(requested_position_) ? 3 : 1;
  const uint64_t target_size =
      std::max<uint64_t>(matching_size, backlog_page_limit_ * kRecordCapacity * quarter_count / 4);
  for (unmatched_size_ = 0; tail_.checkpoint_cursor && unmatched_size_ < target_size;) {
    tail_.checkpoint_cursor = source_.append_checkpoint_record(*tail_.checkpoint_cursor);
    if (!tail_.checkpoint_cursor) {
      checkpoint_end_position_ = append_record({.type = RecordType::checkpoint_end});
      tail_.checkpoint_page_count = tail_.page_index + queue_.size();
    }
  }
  unmatched_size_ = 0;
}

Buffer JournalWriter::build_next_page(uint64_t commit_sequence) {
  Buffer page = build_tail_page(layout_.uuid, tail_, commit_sequence, session_id_, queue_.front());
  queued_size_ -= queue_.front().records.size();
  queue_.pop_front();
  return page;
}

Task<Result<void>> initialize_journal(Device& device, const Layout& layout) {
  const Buffer page = build_journal_page(layout.uuid, {}, {});
  const Buffer end_marker = build_end_marker(layout.uuid, 1, get_page_prefix(page).checksum);
  for (uint32_t copy = 0; copy < kJournalCopyCount; ++copy) {
    for (uint32_t attempt = 1;; ++attempt) {
      Result<void> result =
          co_await device.write(get_copy_offset(layout, {}, 0, copy), {page, end_marker});
      if (result) break;
      if (attempt == kMaximumAttempts || result.error().code != ErrorCode::io_error)
        co_return result;
    }
  }
  co_return {};
}

}  // namespace evac::store
