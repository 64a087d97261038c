#include "controller/admission.h"

namespace evac {

Task<Result<Semaphore::Permit>> AdmissionQueue::admit_request() {
  const TimePoint arrival_time = get_now();
  const auto acquire_permit = [&]() -> Task<Result<Semaphore::Permit>> {
    co_return co_await permits_.acquire();
  };
  Result<Semaphore::Permit> permit = co_await run_with_timeout(timeout_, acquire_permit());
  if (!permit) co_return make_error(ErrorCode::overloaded, "the controller is overloaded");
  if (is_exclusive_ && arrival_time < admission_time_) {
    // This request has waited for the previous one, so the difference is the time that it took.
    co_await sleep_for(std::min(get_now() - admission_time_, timeout_ / 4));
  }
  co_await yield_round();
  admission_time_ = get_now();
  co_return permit;
}

TimePoint RateLimiter::reserve_event(TimePoint deadline) {
  const TimePoint time = std::max(next_time_, get_now() - burst_duration_);
  if (time >= deadline) return deadline;
  next_time_ = time + interval_;
  return time;
}

Duration RateLimiter::get_backlog() const {
  const TimePoint now = get_now();
  return std::max(next_time_, now) - now;
}

}  // namespace evac
