#pragma once

#include <memory>

#include "runtime/task_scope.h"

namespace evac {
namespace internal {

template <typename T>
struct ShieldedResult {
  std::optional<T> value;
  Signal completed;
};

template <typename T>
Task<void> publish_result(Task<T> task, std::shared_ptr<ShieldedResult<T>> result) {
  result->value.emplace(co_await task);
  result->completed.notify_all();
}

}  // namespace internal

/// Runs `task` in `owner` and returns its result. If the caller is cancelled, `task` continues, so
/// it must not refer to the caller's variables. If `owner` cancels it, the caller never resumes.
template <typename T>
Task<T> run_shielded(TaskScope& owner, Task<T> task) {
  const auto result = std::make_shared<internal::ShieldedResult<T>>();
  owner.spawn(internal::publish_result(std::move(task), result));
  co_await result->completed.wait();
  co_return std::move(*result->value);
}

}  // namespace evac
