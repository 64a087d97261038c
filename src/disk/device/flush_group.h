#pragma once

#include <functional>
#include <set>

#include "runtime/task_scope.h"

namespace evac {

/// Makes concurrent writes to one file durable with shared flushes, one flush at a time.
///
/// The kernel reports a lost write to only one flush of a file description, and an RWF_DSYNC write
/// includes a flush. So a write fails if any flush of either kind fails while it is in progress.
class FlushGroup {
 public:
  using Flush = std::move_only_function<Task<Result<void>>()>;

  explicit FlushGroup(Flush flush) : flush_(std::move(flush)) {}

  /// Runs `write`, then waits for a flush that starts after it has completed.
  Task<Result<void>> write_durably(Task<Result<void>> write);
  /// Runs `write`, which flushes by itself, and waits for the shared flush that overlaps it, if
  /// any.
  Task<Result<void>> run_durable_write(Task<Result<void>> write);
  /// Waits for a flush that starts after this call. Fails if a flush of either kind has failed
  /// since the previous call ended.
  Task<Result<void>> flush_volatile_writes();
  /// Counts the failure of a durable write that ran outside the group.
  void record_result(const Result<void>& result);

 private:
  /// Returns the number of a flush that has not started yet.
  uint64_t request_flush();
  Task<void> run_flushes();
  Task<Result<void>> wait_for_flush(uint64_t flush_number, uint64_t initial_failure_count);

  Flush flush_;
  uint64_t requested_count_ = 0;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  uint64_t failure_count_ = 0;
  /// `failure_count_` at the end of the last flush_volatile_writes.
  uint64_t reported_failure_count_ = 0;
  Result<void> last_failure_;
  uint64_t durable_write_count_ = 0;
  /// The numbers of the calls of run_durable_write whose `write` is in progress.
  std::set<uint64_t> pending_durable_writes_;
  Signal completed_;
  TaskScope tasks_;
};

}  // namespace evac
