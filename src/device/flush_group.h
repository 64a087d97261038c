#pragma once

#include <functional>

#include "base/task_scope.h"

namespace evac {

/// Makes concurrent writes to one file durable with shared flushes, one flush at a time.
class FlushGroup {
 public:
  using Flush = std::move_only_function<Task<Result<void>>()>;

  explicit FlushGroup(Flush flush) : flush_(std::move(flush)) {}

  /// Runs `write`, then waits for a flush that starts after it has completed. Fails if any flush
  /// fails meanwhile, because the kernel reports a lost write to only one of them.
  Task<Result<void>> write_durably(Task<Result<void>> write);

 private:
  Task<void> run_flushes();

  Flush flush_;
  uint64_t requested_count_ = 0;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  uint64_t failure_count_ = 0;
  Result<void> last_failure_;
  Signal completed_;
  TaskScope tasks_;
};

}  // namespace evac
