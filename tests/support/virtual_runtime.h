#pragma once

#include "runtime/task_scope.h"

namespace evac {

/// A Runtime whose clock jumps to the next timer. It is the current runtime while it exists.
class VirtualRuntime final : public Runtime {
 public:
  explicit VirtualRuntime(uint64_t seed = 0) : Runtime(seed), activation_(*this) {}

  TimePoint get_now() const override { return now_; }
  WallTime get_wall_time() const override { return WallTime(now_.time_since_epoch()); }

  /// Runs until `task` completes. Aborts if nothing is left that could complete it.
  template <typename T>
  T run(Task<T> task) {
    std::optional<T> result;
    TaskScope scope;
    scope.spawn(internal::store_result(std::move(task), result));
    for (run_round(); !result; run_round()) {
      EVAC_CHECK(has_ready() || get_next_deadline());
      advance_clock(TimePoint::max());
    }
    return std::move(*result);
  }

  void run(Task<void> task) {
    const auto await_task = [&]() -> Task<bool> {
      co_await std::move(task);
      co_return true;
    };
    run(await_task());
  }

  /// Advances the clock and runs nothing, like a pause of the process.
  void skip_time(Duration duration) { now_ += duration; }

  void run_for(Duration duration) {
    const TimePoint deadline = now_ + duration;
    for (run_round(); now_ < deadline; run_round()) advance_clock(deadline);
  }

 private:
  void advance_clock(TimePoint limit) {
    if (!has_ready()) now_ = std::clamp(get_next_deadline().value_or(limit), now_, limit);
  }

  Activation activation_;
  TimePoint now_{1h};
};

}  // namespace evac
