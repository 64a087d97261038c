#pragma once

#include <functional>
#include <future>
#include <thread>

#include "base/thread.h"
#include "runtime/event_loop.h"

namespace evac {

/// A thread that runs an EventLoop and executes work for other threads. Objects that use the
/// loop must be destroyed on its thread before this object is.
class EventLoopThread {
 public:
  /// Throws std::system_error if the thread or its loop cannot be created.
  EventLoopThread();
  EventLoopThread(const EventLoopThread&) = delete;
  ~EventLoopThread();

  EventLoop& get_loop() { return *loop_; }
  /// Thread-safe. Functions run in the order in which they were posted.
  void post(std::move_only_function<void()> function) { loop_->post(std::move(function)); }

  /// Runs `function` on the loop's thread and returns its result. Precondition: the caller is
  /// another thread.
  template <typename Function>
  auto call(Function function) {
    std::packaged_task<decltype(function())()> task(std::move(function));
    auto result = task.get_future();
    post(std::move(task));
    return result.get();
  }

  bool is_current_thread() const { return thread_.is_current(); }

 private:
  EventLoop* loop_ = nullptr;
  bool is_stopping_ = false;
  Thread thread_;
};

/// Returns the number of cores on which this process may run.
size_t get_available_core_count();

}  // namespace evac
