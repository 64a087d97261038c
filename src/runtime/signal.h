#pragma once

#include <utility>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace evac {

/// A condition variable for the coroutines of one thread. Notification only queues the waiters,
/// so the notifier is never re-entered. The waiters of a destroyed signal are not woken.
class Signal {
 public:
  WaitAwaiter wait() { return {&waiters_, TimePoint::max()}; }
  /// Evaluates to false if `deadline` passed first.
  WaitAwaiter wait_until(TimePoint deadline) { return {&waiters_, deadline}; }
  WaitAwaiter wait_for(Duration timeout) { return wait_until(get_now() + timeout); }

  /// Waits until `predicate()` holds or `deadline` passes, and returns its last value.
  template <typename Predicate>
  Task<bool> wait_until(TimePoint deadline, Predicate predicate) {
    while (!predicate()) {
      if (!co_await wait_until(deadline)) co_return predicate();
    }
    co_return true;
  }

  void notify_all() {
    while (!waiters_.empty()) waiters_.front().wake();
  }

 private:
  IntrusiveList<Waiter> waiters_;
};

/// Calls a function when it goes out of scope, which includes the cancellation of a coroutine.
template <typename Function>
class [[nodiscard]] ScopeExit {
 public:
  explicit ScopeExit(Function function) : function_(std::move(function)) {}
  ScopeExit(const ScopeExit&) = delete;
  ~ScopeExit() { function_(); }

 private:
  Function function_;
};

}  // namespace evac
