#include "runtime/task_scope.h"

namespace evac {

/// A coroutine that is linked into a scope and destroys itself on completion.
struct TaskScope::Root {
  struct promise_type : PooledFrame {
    promise_type(TaskScope& owner, const Task<void>& /*task*/, TaskPriority priority)
        : scope(owner) {
      start.priority = priority;
    }
    ~promise_type() {
      link.unlink();
      if (scope.is_empty()) scope.emptied_.notify_all();
    }

    Root get_return_object() {
      link.handle = start.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.roots_.push_back(link);
      Runtime::get_current().add_ready(start);
      return {};
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    TaskScope& scope;
    RootLink link;
    Waiter start;
  };
};

TaskScope::Root TaskScope::run_root(TaskScope& /*scope*/, Task<void> task,
                                    TaskPriority /*priority*/) {
  co_await task;
}

void TaskScope::spawn(Task<void> task) {
  spawn(std::move(task), Runtime::get_current().get_priority());
}

void TaskScope::spawn(Task<void> task, TaskPriority priority) {
  run_root(*this, std::move(task), priority);
}

void TaskScope::cancel_all() {
  while (!roots_.empty()) roots_.back().handle.destroy();
}

Task<void> TaskScope::join() {
  while (!is_empty()) co_await emptied_.wait();
}

}  // namespace evac
