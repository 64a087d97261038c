#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <optional>
#include <string>
#include <utility>

#include "base/random.h"
#include "base/time.h"

namespace evac {

class Runtime;

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
/// Base of the elements of an IntrusiveList. An element leaves its list when it is destroyed.
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
using SetHook = boost::intrusive::set_base_hook<AutoUnlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

/// Orders the ready coroutines of a thread. A task inherits the priority of the one that spawns it.
enum class TaskPriority : uint8_t {
  /// For work of a bounded rate whose delay would be taken for a failure.
  high,
  normal,
  /// Gets a fixed share of a saturated thread.
  low,
};

/// A suspended coroutine. ListHook links it into a wait list or the ready queue; SetHook links it
/// into the timers.
struct Waiter : ListHook, SetHook {
  /// Moves the waiter to the back of its runtime's ready queue.
  void wake();
  bool operator<(const Waiter& other) const { return deadline < other.deadline; }

  std::coroutine_handle<> handle;
  Runtime* runtime = nullptr;
  TimePoint deadline;
  bool has_timed_out = false;
  TaskPriority priority = TaskPriority::normal;
};

/// A single-threaded scheduler with a clock and a random source. EventLoop implements it with the
/// operating system; the simulation implements it with virtual time.
class Runtime {
 public:
  /// Makes a runtime the current one of this thread for the lifetime of this object.
  class Activation {
   public:
    explicit Activation(Runtime& runtime) : previous_(std::exchange(current_, &runtime)) {}
    Activation(const Activation&) = delete;
    ~Activation() { current_ = previous_; }

   private:
    Runtime* previous_;
  };

  explicit Runtime(uint64_t seed) : random_(seed) {}
  Runtime(const Runtime&) = delete;
  virtual ~Runtime() = default;

  static Runtime& get_current() { return *current_; }

  virtual TimePoint get_now() const = 0;
  virtual WallTime get_wall_time() const = 0;
  Random& get_random() { return random_; }
  /// Returns `size` cryptographically random bytes. Only a simulation overrides it.
  virtual std::string draw_secret(size_t size);

  /// Of the running task; TaskPriority::normal outside of tasks.
  TaskPriority get_priority() const { return priority_; }
  /// Applies to the running task, including the coroutines that await the caller.
  void set_priority(TaskPriority priority) { priority_ = priority; }

  void add_ready(Waiter& waiter) { ready_[std::to_underlying(waiter.priority)].push_back(waiter); }
  /// Queues `waiter` to resume once the ready queue has emptied or this round has ended.
  void add_deferred(Waiter& waiter) { deferred_.push_back(waiter); }
  void add_timer(Waiter& waiter) { timers_.insert(waiter); }

  /// Wakes expired timers, then resumes a bounded number of ready coroutines in the order of their
  /// priorities, then the deferred ones.
  void run_round();
  bool has_ready() const;
  std::optional<TimePoint> get_next_deadline() const;

 private:
  // NOLINTNEXTLINE(readability-identifier-naming): static members keep the member suffix.
  static inline thread_local Runtime* current_ = nullptr;

  Random random_;
  TaskPriority priority_ = TaskPriority::normal;
  /// By TaskPriority.
  std::array<IntrusiveList<Waiter>, 3> ready_;
  IntrusiveList<Waiter> deferred_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
};

inline TimePoint get_now() { return Runtime::get_current().get_now(); }
inline WallTime get_wall_time() { return Runtime::get_current().get_wall_time(); }
inline Random& get_random() { return Runtime::get_current().get_random(); }
inline void set_task_priority(TaskPriority priority) {
  Runtime::get_current().set_priority(priority);
}

/// Suspends until the waiter is woken through `wait_list` (optional) or `deadline` passes.
/// Evaluates to false if the deadline passed.
class [[nodiscard]] WaitAwaiter {
 public:
  WaitAwaiter(IntrusiveList<Waiter>* wait_list, TimePoint deadline) : wait_list_(wait_list) {
    waiter_.deadline = deadline;
  }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.handle = handle;
    waiter_.runtime = &Runtime::get_current();
    waiter_.priority = waiter_.runtime->get_priority();
    if (wait_list_ != nullptr) wait_list_->push_back(waiter_);
    if (waiter_.deadline != TimePoint::max()) waiter_.runtime->add_timer(waiter_);
  }
  bool await_resume() const noexcept { return !waiter_.has_timed_out; }

 private:
  IntrusiveList<Waiter>* wait_list_;
  Waiter waiter_;
};

inline WaitAwaiter sleep_until(TimePoint deadline) { return {nullptr, deadline}; }
inline WaitAwaiter sleep_for(Duration duration) { return sleep_until(get_now() + duration); }

class [[nodiscard]] DeferAwaiter : public std::suspend_always {
 public:
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.handle = handle;
    waiter_.runtime = &Runtime::get_current();
    waiter_.priority = waiter_.runtime->get_priority();
    waiter_.runtime->add_deferred(waiter_);
  }

 private:
  Waiter waiter_;
};

/// Suspends until the other ready coroutines have run. Batches work and keeps long loops fair.
inline DeferAwaiter yield_round() { return {}; }

}  // namespace evac
