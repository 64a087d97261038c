#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/signal.h"

namespace evac {

/// Owns concurrently running tasks and cancels them when it is destroyed. Declare it after the
/// members that its tasks use. A task must not destroy or cancel the scope that runs it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  /// Queues `task` on the current runtime. Tasks of one priority start in the order in which they
  /// were spawned.
  void spawn(Task<void> task);
  void spawn(Task<void> task, TaskPriority priority);
  void cancel_all();
  bool is_empty() const { return roots_.empty(); }
  /// Waits until no task is left.
  Task<void> join();

 private:
  struct Root;
  struct RootLink : ListHook {
    std::coroutine_handle<> handle;
  };

  static Root run_root(TaskScope& scope, Task<void> task, TaskPriority priority);

  IntrusiveList<RootLink> roots_;
  Signal emptied_;
};

namespace internal {

template <typename T>
Task<void> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

}  // namespace internal

/// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn(internal::store_result(std::move(tasks[index]), slots[index]));
  }
  co_await scope.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

/// Returns the result of the first of `tasks` that ends, and cancels the others.
template <typename T>
Task<T> wait_for_first(std::vector<Task<T>> tasks) {
  std::optional<T> first_result;
  Signal completed;
  const auto run_task = [&](Task<T> task) -> Task<void> {
    T result = co_await task;
    if (!first_result) first_result.emplace(std::move(result));
    completed.notify_all();
  };
  TaskScope scope;
  for (Task<T>& task : tasks) scope.spawn(run_task(std::move(task)));
  co_await completed.wait();
  co_return std::move(*first_result);
}

/// Runs `function(index)` for each index below `count`, at most `concurrency` at a time. After an
/// error no further index is started; the running ones complete, and the first error is returned.
template <typename Function>
Task<Result<void>> run_concurrently(size_t count, size_t concurrency, Function function) {
  if (count == 1) co_return co_await function(size_t{0});
  size_t next_index = 0;
  Result<void> status;
  const auto run_worker = [&]() -> Task<void> {
    while (status && next_index < count) {
      Result<void> result = co_await function(next_index++);
      if (status && !result) status = std::move(result);
    }
  };
  TaskScope scope;
  for (size_t worker = 0; worker < std::min(count, concurrency); ++worker) {
    scope.spawn(run_worker());
  }
  co_await scope.join();
  co_return status;
}

/// Returns the result of `task`, or cancels it after `timeout` and returns ErrorCode::timeout.
template <typename T>
Task<Result<T>> run_with_timeout(Duration timeout, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  Signal completed;
  const auto run_task = [&]() -> Task<void> {
    result.emplace(co_await task);
    completed.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_task());
  co_await completed.wait_for(timeout);
  if (result) co_return std::move(*result);
  const Task<Result<T>> cancelled = std::move(task);
  co_return make_error(ErrorCode::timeout, "no result within timeout={:.3g}s", to_seconds(timeout));
}

}  // namespace evac
