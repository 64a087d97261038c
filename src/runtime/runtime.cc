#include "runtime/runtime.h"

#include <unistd.h>

#include <algorithm>

#include "base/result.h"

namespace evac {
namespace {

/// Bounds the time between two polls for I/O.
constexpr int kMaximumResumesPerRound = 512;
/// In addition. It covers the heartbeats that a large cluster can send during one round.
constexpr int kMaximumHighPriorityResumes = 16384;
/// A round resumes this many ready coroutines of TaskPriority::low, even beyond its limit.
constexpr int kMinimumLowPriorityResumes = 128;

}  // namespace

void Waiter::wake() {
  ListHook::unlink();
  SetHook::unlink();
  runtime->add_ready(*this);
}

std::string Runtime::draw_secret(size_t size) {
  std::string secret(size, '\0');
  EVAC_CHECK(::getentropy(secret.data(), size) == 0);
  return secret;
}

void Runtime::run_round() {
  const Activation activation(*this);
  const TimePoint now = get_now();
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    timers_.begin()->has_timed_out = true;
    timers_.begin()->wake();
  }
  const auto resume_front = [this](IntrusiveList<Waiter>& queue) {
    const std::coroutine_handle<> handle = queue.front().handle;
    const TaskPriority previous = std::exchange(priority_, queue.front().priority);
    queue.pop_front();
    handle.resume();
    priority_ = previous;
  };
  auto& [high, normal, low] = ready_;
  for (int high_count = 0, normal_count = 0, low_count = 0;;) {
    const bool has_budget = normal_count + low_count < kMaximumResumesPerRound;
    if (!high.empty() && high_count < kMaximumHighPriorityResumes) {
      ++high_count;
      resume_front(high);
    } else if (!normal.empty() && has_budget) {
      ++normal_count;
      resume_front(normal);
    } else if (!low.empty() && (has_budget || low_count < kMinimumLowPriorityResumes)) {
      ++low_count;
      resume_front(low);
    } else {
      break;
    }
  }
  IntrusiveList<Waiter> deferred;
  deferred.swap(deferred_);
  while (!deferred.empty()) resume_front(deferred);
}

bool Runtime::has_ready() const {
  return !deferred_.empty() || !std::ranges::all_of(ready_, &IntrusiveList<Waiter>::empty);
}

std::optional<TimePoint> Runtime::get_next_deadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline;
}

}  // namespace evac
