#pragma once

#include "client/queue_stall.h"
#include "runtime/task_scope.h"

namespace evac {

/// Cancels each request to a volume shortly after the I/O timeout, whatever it is waiting for. A
/// pause of the thread hardly counts, and neither does the time in a queue that advances, or its
/// QueueStall.
class RequestDeadlines {
 public:
  class Request : public ListHook {
   public:
    /// Restarts the timeout, because a part of the request starts that had to wait for another.
    void restart_timeout();
    /// Takes note that the request enters the queue, which later requests can have entered first.
    void record_queue_entry();
    /// Restarts the timeout, also for all requests with a part that has started after this request,
    /// because a part has succeeded while attempts wait for a permit.
    void record_queue_progress();

   private:
    friend RequestDeadlines;
    struct Timer {
      TimePoint start_time;
      /// The time since `start_time` for which the thread was paused.
      Duration pause{};
    };

    /// Null if the request has no deadline.
    RequestDeadlines* deadlines_ = nullptr;
    Timer timer_;
    /// The values of `part_count_` at the start of the first and of the latest part.
    uint64_t first_part_number_ = 0;
    uint64_t latest_part_number_ = 0;
    Signal ended_;
  };

  /// Without `io_timeout`, requests have no deadline.
  explicit RequestDeadlines(std::optional<Duration> io_timeout) : io_timeout_(io_timeout) {}

  bool is_enabled() const { return io_timeout_.has_value(); }

  /// Returns the result of `task`, or cancels it and returns ErrorCode::timeout.
  template <typename T>
  Task<Result<T>> run_request(Request& request, Task<Result<T>> task) {
    return io_timeout_ ? run_until_deadline(request, std::move(task)) : std::move(task);
  }

 private:
  struct QueueProgress {
    /// The lowest among the requests that have made progress.
    uint64_t first_part_number = std::numeric_limits<uint64_t>::max();
    TimePoint latest_time;
  };

  template <typename T>
  Task<Result<T>> run_until_deadline(Request& request, Task<Result<T>> task) {
    std::optional<Result<T>> result;
    const auto run_task = [&]() -> Task<void> {
      result.emplace(co_await Task<Result<T>>(std::move(task)));
      request.ended_.notify_all();
    };
    add_request(request);
    const ScopeExit remove([&] { request.unlink(); });
    TaskScope scope;
    scope.spawn(run_task());
    co_await request.ended_.wait();
    if (result) co_return std::move(*result);
    co_return make_error(ErrorCode::timeout,
                         "the request has not completed within io_timeout={:.3g}s",
                         to_seconds(*io_timeout_));
  }

  void add_request(Request& request);
  Task<void> expire_requests();

  std::optional<Duration> io_timeout_;
  IntrusiveList<Request> requests_;
  uint64_t part_count_ = 0;
  /// Since the last check of the deadlines.
  QueueProgress progress_;
  QueueStall stall_{io_timeout_.value_or(Duration::zero())};
  TaskScope expiry_;
};

}  // namespace evac
