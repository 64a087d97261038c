#include "simulation/environment/simulator.h"

#include <cmath>

namespace evac::simulation {
namespace {

/// Virtual CPU time of one round. Time thus advances even while a process spins.
constexpr Duration kRoundDuration = 1us;
/// 2027-01-01T00:00:00Z.
constexpr WallTime kWallOrigin{1'798'761'600s};

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
};

}  // namespace

Duration Simulator::draw_duration(Duration minimum, Duration maximum) {
  const double ratio = to_seconds(maximum) / to_seconds(minimum);
  return from_seconds(to_seconds(minimum) * std::pow(ratio, random_.draw_fraction()));
}

void Simulator::schedule_event(Duration delay, std::move_only_function<void()> action) {
  events_.push_back({elapsed_ + delay, ++last_sequence_, std::move(action)});
  std::ranges::push_heap(events_, kIsLater);
}

bool Simulator::run_event() {
  if (events_.empty()) return false;
  std::ranges::pop_heap(events_, kIsLater);
  Event event = std::move(events_.back());
  events_.pop_back();
  elapsed_ = event.time;
  ++event_count_;
  add_to_trace(elapsed_.count());
  event.action();
  return true;
}

void Simulator::report_failure(std::string_view message) {
  if (!failure_) failure_ = fmt::format("time={:.6f}: {}", to_seconds(elapsed_), message);
}

void Simulator::label_log(std::string_view source) const {
  if (!is_log_enabled(LogLevel::debug)) return;
  configure_log(fmt::format("{:.6f} {}", to_seconds(elapsed_), source), LogLevel::debug);
}

Process::Process(Simulator& simulator, std::string host)
    : Runtime(simulator.get_random()()),
      simulator_(simulator),
      host_(std::move(host)),
      monotonic_origin_(simulator.draw_duration(1s, 1000h) - simulator.get_elapsed()),
      wall_origin_(kWallOrigin) {}

void Process::spawn(Task<void> task) {
  const Activation activation(*this);
  tasks_.spawn(std::move(task));
  schedule_round();
}

void Process::kill() {
  const Activation activation(*this);
  tasks_.cancel_all();
}

void Process::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_round();
}

void Process::schedule_round() {
  const std::optional<TimePoint> deadline = has_ready() ? get_now() : get_next_deadline();
  if (is_paused_ || !deadline) return;
  const Duration delay = std::max(*deadline - get_now(), kRoundDuration);
  if (simulator_.get_elapsed() + delay >= next_round_time_) return;
  next_round_time_ = simulator_.get_elapsed() + delay;
  simulator_.schedule_event(delay, [weak_process = weak_from_this()] {
    if (const auto process = weak_process.lock()) process->run_scheduled_round();
  });
}

void Process::run_scheduled_round() {
  if (next_round_time_ != simulator_.get_elapsed()) return;  // Superseded by an earlier event.
  next_round_time_ = Duration::max();
  if (is_paused_) return;
  simulator_.label_log(host_);
  run_round();
  schedule_round();
}

}  // namespace evac::simulation
