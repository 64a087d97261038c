#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "runtime/signal.h"

namespace evac {

/// Copying, encrypting or checksumming fewer bytes takes less time than two thread switches.
inline constexpr size_t kMinimumWorkerBytes = 512 * kKiB;

/// Runs a function that does not block on one of the process's worker threads, which exist only
/// while they have work. Without an EventLoop, a second core or a thread, the constructor runs it.
class WorkerJob {
 public:
  explicit WorkerJob(std::function<void()> function);
  WorkerJob(const WorkerJob&) = delete;
  /// Drops the function if it has not started, and blocks while it runs. The function can therefore
  /// use the variables of a coroutine that may be cancelled.
  ~WorkerJob();

  Task<void> wait_until_complete();
  /// Blocks until the function has run, on this thread unless it has started.
  void complete_now();

 private:
  struct State;
  class Pool;
  friend void initialize_worker_pool();

  std::shared_ptr<State> state_;
};

/// Runs `function`, which processes `byte_count` bytes, as a WorkerJob if that is worthwhile.
Task<void> run_on_worker(size_t byte_count, std::function<void()> function);

/// False while the calling thread often waits for a core. Each handoff then waits too, and a
/// pipeline of short jobs runs at half the speed of one thread.
bool has_spare_cores();

/// Creates the pool, without threads, instead of at the first job.
void initialize_worker_pool();

}  // namespace evac
