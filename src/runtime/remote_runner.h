#pragma once

#include "runtime/event_loop.h"

namespace evac {

/// Runs the tasks of one thread on another thread's loop. Both loops must exist until
/// `scope`, which belongs to the other thread, has been destroyed there.
class RemoteRunner {
 public:
  RemoteRunner(EventLoop& remote_loop, std::weak_ptr<TaskScope> scope)
      : remote_loop_(remote_loop), scope_(std::move(scope)) {}

  /// A cancellation reaches `task` only later, so `task` must own its arguments. It runs with the
  /// caller's priority.
  template <typename T>
  Task<T> run_task(Task<T> task) {
    const auto result = std::make_shared<std::optional<T>>();
    co_await run_remotely(store_result(std::move(task), result));
    co_return std::move(**result);
  }

 private:
  struct Call;

  template <typename T>
  static Task<void> store_result(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }

  Task<void> run_remotely(Task<void> task);
  Task<void> send_calls();
  static Task<void> execute_call(std::shared_ptr<Call> call, EventLoop& caller_loop);

  EventLoop& remote_loop_;
  std::weak_ptr<TaskScope> scope_;
  /// The calls of one scheduler round go together, because waking a thread costs more than a call.
  std::vector<std::shared_ptr<Call>> unsent_calls_;
  TaskScope sender_;
};

}  // namespace evac
