#include "runtime/remote_runner.h"

#include <atomic>

namespace evac {

struct RemoteRunner::Call {
  Task<void> task;
  TaskPriority priority = TaskPriority::normal;
  std::atomic<bool> is_cancelled = false;
  /// Belongs to the remote thread.
  Signal ended;
  /// Belongs to the caller's thread.
  Signal completed;
};

Task<void> RemoteRunner::run_remotely(Task<void> task) {
  const auto call = std::make_shared<Call>(std::move(task), Runtime::get_current().get_priority());
  // A call of any priority can join the batch.
  if (unsent_calls_.empty()) sender_.spawn(send_calls(), TaskPriority::high);
  unsent_calls_.push_back(call);
  bool is_complete = false;
  const ScopeExit cancel_call([&] {
    if (is_complete) return;
    call->is_cancelled = true;
    remote_loop_.post([call] { call->ended.notify_all(); });
  });
  co_await call->completed.wait();
  is_complete = true;
}

Task<void> RemoteRunner::send_calls() {
  co_await yield_round();
  remote_loop_.post([calls = std::exchange(unsent_calls_, {}), weak_scope = scope_,
                     caller_loop = &EventLoop::get_current()] {
    const std::shared_ptr<TaskScope> scope = weak_scope.lock();
    if (!scope) return;
    for (const std::shared_ptr<Call>& call : calls) {
      scope->spawn(execute_call(call, *caller_loop), call->priority);
    }
  });
}

Task<void> RemoteRunner::execute_call(std::shared_ptr<Call> call, EventLoop& caller_loop) {
  const auto run_and_report = [&](Task<void> task) -> Task<void> {
    co_await task;
    caller_loop.post([call] { call->completed.notify_all(); });
    call->ended.notify_all();
  };
  if (call->is_cancelled) co_return;
  TaskScope execution;
  execution.spawn(run_and_report(std::move(call->task)));
  co_await call->ended.wait();
}

}  // namespace evac
