#pragma once

#include <sys/epoll.h>

#include <functional>
#include <mutex>
#include <span>
#include <type_traits>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/task_scope.h"

namespace evac {

/// The Runtime of real processes: one per thread, on epoll. It is the current runtime of the
/// constructing thread until it is destroyed.
class EventLoop final : public Runtime {
 public:
  /// Edge-triggered readiness of one descriptor. The flags are set by the loop; the owner clears
  /// them when a system call would block. Destroy it before closing the descriptor.
  class Watch {
   public:
    explicit Watch(int descriptor);
    Watch(const Watch&) = delete;
    ~Watch();

    bool is_readable = true;
    bool is_writable = true;
    /// The peer has closed its side, so no further event will report the end of the stream.
    bool is_hung_up = false;
    Signal readable;
    Signal writable;

   private:
    EventLoop& loop_;
    int descriptor_;
  };

  /// Throws std::system_error if the process has no file descriptors left.
  EventLoop();
  ~EventLoop() override;

  /// Precondition: the current runtime is an EventLoop.
  static EventLoop& get_current();

  TimePoint get_now() const override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }

  /// Runs the loop until `task` completes.
  template <typename T>
  T run(Task<T> task) {
    TaskScope scope;
    if constexpr (std::is_void_v<T>) {
      scope.spawn(std::move(task));
      run_until_empty(scope);
    } else {
      std::optional<T> result;
      scope.spawn(internal::store_result(std::move(task), result));
      run_until_empty(scope);
      return std::move(*result);
    }
  }

  /// Waits for events for at most `timeout`, unless a coroutine is ready, and runs one round.
  void run_once(Duration timeout);

  /// Restores the thread's previous runtime, for a loop that is embedded in another program. From
  /// then on, every use of the loop needs a Runtime::Activation.
  void deactivate() { activation_.reset(); }

  /// Queues `function` to run on the loop's thread. The only thread-safe member.
  void post(std::move_only_function<void()> function);

  /// Runs `function` on a new thread, for calls that block, and returns its result. It continues
  /// after a cancellation, so it must own everything that it uses.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<Value> run_blocking(Function function) {
    if constexpr (std::is_void_v<Value>) {
      co_await run_on_new_thread(std::move(function));
    } else {
      const auto result = std::make_shared<std::optional<Value>>();
      co_await run_on_new_thread(
          [result, call = std::move(function)]() mutable { result->emplace(call()); });
      co_return std::move(**result);
    }
  }

 private:
  Task<void> run_on_new_thread(std::move_only_function<void()> function);
  void run_until_empty(const TaskScope& scope);
  void poll_events(Duration maximum_timeout);
  void dispatch_events(std::span<const epoll_event> events);
  void run_posted_functions();

  std::optional<Activation> activation_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::mutex posted_mutex_;
  std::vector<std::move_only_function<void()>> posted_;
};

}  // namespace evac
