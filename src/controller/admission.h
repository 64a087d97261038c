#pragma once

#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

/// Keeps a controller's one thread responsive under overload; see journal/map-service-scale.md.
namespace evac {

/// Limits the concurrency of an expensive kind of request. Heartbeats and failure handling pass
/// through no such queue.
class AdmissionQueue {
 public:
  AdmissionQueue(size_t concurrency, Duration timeout)
      : permits_(concurrency), timeout_(timeout), is_exclusive_(concurrency == 1) {}

  /// Returns ErrorCode::overloaded after the timeout. A permit lasts into the next scheduler round,
  /// so the thread polls its sockets after at most `concurrency` admitted requests. A
  /// concurrency of 1 is for computation, which is also limited to half of the thread's time.
  Task<Result<Semaphore::Permit>> admit_request();

 private:
  Semaphore permits_;
  Duration timeout_;
  bool is_exclusive_;
  TimePoint admission_time_;
};

/// Spaces events so that their rate stays within a limit, apart from a burst.
class RateLimiter {
 public:
  RateLimiter(Duration interval, uint32_t burst_count)
      : interval_(interval), burst_duration_(interval * burst_count) {}

  /// Returns the time of one more event, or `deadline` if the limit allows none before it.
  TimePoint reserve_event(TimePoint deadline);
  /// How long one more event would wait.
  Duration get_backlog() const;

 private:
  Duration interval_;
  Duration burst_duration_;
  TimePoint next_time_ = TimePoint::min();
};

/// Divides a long loop into scheduler rounds: `if (slicer.add_steps(1)) co_await yield_round();`
class LoopSlicer {
 public:
  explicit LoopSlicer(size_t steps_per_round) : steps_per_round_(steps_per_round) {}

  /// Returns true if the loop should yield.
  bool add_steps(size_t step_count) {
    step_count_ += step_count;
    if (step_count_ < steps_per_round_) return false;
    step_count_ = 0;
    return true;
  }

 private:
  size_t steps_per_round_;
  size_t step_count_ = 0;
};

}  // namespace evac
