#pragma once

#include "runtime/event_loop.h"

namespace evac {

/// Posts `function` to `runtime` if that is another thread's EventLoop, and otherwise runs it.
inline void run_on_runtime(Runtime& runtime, std::move_only_function<void()> function) {
  auto* const loop = dynamic_cast<EventLoop*>(&runtime);
  if (loop == nullptr || loop == &Runtime::get_current()) return function();
  loop->post(std::move(function));
}

/// Delivers one result from any thread to a task. Destroying it first delivers
/// ErrorCode::unavailable. The task may be cancelled, but its runtime must outlive the promise.
template <typename T>
class Promise {
 public:
  Promise() = default;
  Promise(Promise&&) noexcept = default;
  Promise& operator=(Promise&& other) noexcept {
    state_.swap(other.state_);
    return *this;
  }
  ~Promise() {
    if (state_) set_result(make_error(ErrorCode::unavailable, "the request was abandoned"));
  }

  /// Passes a new promise to `start`, and returns its result.
  static Task<Result<T>> wait_for_result(std::move_only_function<void(Promise)> start) {
    const auto state = std::make_shared<State>();
    start(Promise(state));
    while (!state->result) co_await state->completed.wait();
    co_return std::move(*state->result);
  }

  /// Does nothing after the first call, and for a default-constructed promise.
  void set_result(Result<T> result) {
    if (!state_) return;
    Runtime& runtime = state_->runtime;
    run_on_runtime(runtime, [state = std::move(state_), value = std::move(result)]() mutable {
      state->result = std::move(value);
      state->completed.notify_all();
    });
  }

 private:
  /// Belongs to the thread of `runtime`.
  struct State {
    Runtime& runtime = Runtime::get_current();
    std::optional<Result<T>> result;
    Signal completed;
  };

  explicit Promise(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace evac
