#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/log.h"
#include "runtime/task_scope.h"

namespace evac::simulation {

class Process;

/// A virtual clock with an event queue. Everything in a run derives from the seed.
class Simulator {
 public:
  explicit Simulator(uint64_t seed) : random_(seed) {}
  Simulator(const Simulator&) = delete;

  /// Virtual time since the start of the run.
  Duration get_elapsed() const { return elapsed_; }
  Random& get_random() { return random_; }
  /// Returns a duration in [minimum, maximum] whose logarithm is uniform. Requires `minimum` > 0.
  Duration draw_duration(Duration minimum, Duration maximum);
  /// Returns a uniformly chosen element of a non-empty container.
  auto& draw_element(auto& elements) {
    return *std::next(std::begin(elements), random_.draw_below(std::size(elements)));
  }

  /// Events with equal times run in the order in which they were scheduled.
  void schedule_event(Duration delay, std::move_only_function<void()> action);
  /// Runs the next event. Returns false if there is none.
  bool run_event();
  uint64_t get_event_count() const { return event_count_; }

  /// The trace hash covers the time of every event and every value added here.
  void add_to_trace(uint64_t value) { trace_hash_ = mix_bits(trace_hash_ + value + 1); }
  uint64_t get_trace_hash() const { return trace_hash_; }

  /// Records the first violated check, after which the caller ends the run.
  void report_failure(std::string_view message);
  const std::optional<std::string>& get_failure() const { return failure_; }

  /// Labels the following log lines with the virtual time and `source`.
  void label_log(std::string_view source) const;

 private:
  struct Event {
    Duration time;
    uint64_t sequence;
    std::move_only_function<void()> action;
  };

  Random random_;
  Duration elapsed_{};
  uint64_t last_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::optional<std::string> failure_;
  /// A binary heap with the earliest event first.
  std::vector<Event> events_;
};

/// One incarnation of an operating-system process, with its own clocks and random source.
/// Create it with std::make_shared.
class Process : public Runtime, public std::enable_shared_from_this<Process> {
 public:
  /// `host` names the machine, for the network.
  Process(Simulator& simulator, std::string host);
  ~Process() override { kill(); }

  TimePoint get_now() const override { return monotonic_origin_ + simulator_.get_elapsed(); }
  WallTime get_wall_time() const override { return wall_origin_ + simulator_.get_elapsed(); }
  std::string draw_secret(size_t size) override {
    std::string secret(size, '\0');
    std::ranges::generate(secret, [&] { return static_cast<char>(get_random()()); });
    return secret;
  }
  void shift_wall_clock(Duration offset) { wall_origin_ += offset; }
  const std::string& get_host() const { return host_; }

  /// May be called from any process or event.
  void spawn(Task<void> task);
  /// Destroys all tasks, and with them the objects that they own. Not callable from these tasks.
  void kill();
  void set_paused(bool is_paused);
  /// Schedules the coroutines that an event or another process has woken.
  void schedule_round();

 private:
  void run_scheduled_round();

  Simulator& simulator_;
  std::string host_;
  TimePoint monotonic_origin_;
  WallTime wall_origin_;
  bool is_paused_ = false;
  Duration next_round_time_ = Duration::max();
  TaskScope tasks_;
};

/// A condition variable that events and other processes can notify, with waiters in one process.
class ProcessSignal {
 public:
  WaitAwaiter wait(TimePoint deadline = TimePoint::max()) {
    process_ = static_cast<Process&>(Runtime::get_current()).weak_from_this();
    return signal_.wait_until(deadline);
  }
  void notify_all() {
    signal_.notify_all();
    if (const auto process = std::exchange(process_, {}).lock()) process->schedule_round();
  }

 private:
  Signal signal_;
  std::weak_ptr<Process> process_;
};

}  // namespace evac::simulation
