#include "disk/engine/journal_writer.h"

#include <algorithm>

#include "base/log.h"
#include "disk/engine/page.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

/// Leaves room for the page header and the record count.
constexpr size_t kRecordCapacity = kPagePayloadCapacity - 48;
constexpr size_t kMaximumCommitPages = 16;
constexpr size_t kMaximumBacklogPages = 64;
/// A half is used up to this length even if the index is small.
constexpr uint64_t kMinimumRotationPages = 1024;
/// Snapshot bytes for each byte of other records, which bounds a half at 5/3 of the snapshot.
constexpr uint64_t kSnapshotRatio = 4;
constexpr Duration kStalledRetryInterval = 100ms;

}  // namespace

JournalWriter::JournalWriter(const Layout& layout, IoScheduler& scheduler, Source& source,
                             JournalTail tail)
    : layout_(layout),
      scheduler_(scheduler),
      source_(source),
      tail_(tail),
      backlog_page_limit_(std::min<size_t>(layout.half_page_count / 8, kMaximumBacklogPages)) {
  tasks_.spawn(run_commits());
}

JournalPosition JournalWriter::append_record(const JournalRecord& record) {
  const std::string bytes = encode_value(record);
  if (queue_.empty() || queue_.back().records.size() + bytes.size() > kRecordCapacity) {
    if (queue_.size() >= std::min(backlog_page_limit_, kMaximumCommitPages) / 2) request_commit();
    queue_.emplace_back();
  }
  queue_.back().records += bytes;
  ++queue_.back().record_count;
  unmatched_size_ += bytes.size();
  return ++appended_position_;
}

JournalPosition JournalWriter::append_slots(RecordType type, std::span<const uint32_t> slots) {
  while (!slots.empty()) {
    const auto chunk = slots.first(std::min(slots.size(), kMaximumRecordSlots));
    append_record({.type = type, .slots = {chunk.begin(), chunk.end()}});
    slots = slots.subspan(chunk.size());
  }
  return appended_position_;
}

void JournalWriter::request_commit() {
  requested_position_ = appended_position_;
  commit_requested_.notify_all();
}

Task<Result<void>> JournalWriter::commit(JournalPosition position) {
  requested_position_ = std::max(requested_position_, position);
  commit_requested_.notify_all();
  while (!is_durable(position)) {
    if (is_stalled_ || has_failed()) {
      co_return make_error(ErrorCode::io_error, "cannot write the journal: disk_uuid={}",
                           layout_.uuid);
    }
    co_await progressed_.wait();
  }
  co_return {};
}

uint64_t JournalWriter::get_snapshot_size_limit() const {
  return uint64_t{layout_.half_page_count} * kRecordCapacity / 3;
}

void JournalWriter::raise_map_revision(Revision revision) {
  tail_.map_revision = std::max(tail_.map_revision, revision);
}

Task<void> JournalWriter::run_commits() {
  while (!has_failed_) {
    while (is_durable(requested_position_)) co_await commit_requested_.wait();
    IoStream stream(scheduler_, JournalCommitTag{});
    co_await stream.acquire();
    co_await yield_round();  // Collects the records of the other writes of this round.
    has_failed_ = !co_await write_commit(stream);
    progressed_.notify_all();
  }
}

Task<bool> JournalWriter::write_commit(IoStream& stream) {
  source_.prepare_commit();
  rotate_if_due();
  advance_snapshot();
  const size_t page_count = std::min<size_t>(
      {queue_.size(), kMaximumCommitPages, layout_.half_page_count - tail_.page_index});
  if (page_count == 0) {
    log_message(LogLevel::error, "journal half is full before its snapshot ended: disk_uuid={}",
                layout_.uuid);
    co_return false;
  }
  const uint64_t offset = layout_.get_journal_offset(tail_.half, tail_.page_index);
  const uint64_t commit_sequence = tail_.sequence;
  JournalPosition end_position = durable_position_;
  std::vector<Buffer> pages;
  for (size_t count = 0; count < page_count; ++count) {
    end_position += queue_.front().record_count;
    pages.insert(pages.end(), 2, build_next_page(commit_sequence));
  }
  if (!co_await write_pages(stream, offset, pages)) co_return false;
  durable_position_ = end_position;
  source_.complete_commit();
  co_return true;
}

/// Retries for as long as the device lives, so that the store outlasts any period of write errors.
Task<bool> JournalWriter::write_pages(IoStream& stream, uint64_t offset,
                                      const std::vector<Buffer>& pages) {
  for (uint64_t attempt = 1; !co_await stream.write(offset, pages); ++attempt) {
    if (has_failed()) co_return false;
    if (attempt >= kMaximumAttempts) {
      is_stalled_ = true;
      progressed_.notify_all();
      stream.release();
      co_await sleep_for(kStalledRetryInterval);
    }
    co_await stream.acquire();
  }
  is_stalled_ = false;
  co_return true;
}

void JournalWriter::rotate_if_due() {
  if (tail_.snapshot_cursor || !is_durable(snapshot_end_position_)) return;
  const uint64_t snapshot_pages = source_.get_snapshot_size() / kRecordCapacity;
  const uint64_t page_limit = std::min<uint64_t>(
      std::max(2 * snapshot_pages, kMinimumRotationPages), layout_.half_page_count);
  if (tail_.page_index < page_limit) return;
  tail_.half ^= 1U;
  tail_.page_index = 0;
  tail_.snapshot_cursor = BlockKey{};
}

void JournalWriter::advance_snapshot() {
  // Each commit can also leave most of its last page unused.
  const uint64_t target_size = kSnapshotRatio * (unmatched_size_ + kRecordCapacity);
  for (unmatched_size_ = 0; tail_.snapshot_cursor && unmatched_size_ < target_size;) {
    tail_.snapshot_cursor = source_.append_snapshot_record(*tail_.snapshot_cursor);
    if (!tail_.snapshot_cursor) {
      snapshot_end_position_ = append_record({.type = RecordType::snapshot_end});
    }
  }
  unmatched_size_ = 0;
}

Buffer JournalWriter::build_next_page(uint64_t commit_sequence) {
  Encoder encoder;
  encoder.encode(JournalPageHeader{tail_.sequence, commit_sequence, tail_.previous_checksum,
                                   session_id_, tail_.map_revision});
  encoder.encode(queue_.front().record_count);
  encoder.body += queue_.front().records;
  queue_.pop_front();
  Buffer page = build_page(PageType::journal, layout_.uuid, encoder.body);
  ++tail_.page_index;
  ++tail_.sequence;
  tail_.previous_checksum = get_page_prefix(page).checksum;
  return page;
}

}  // namespace evac::store
