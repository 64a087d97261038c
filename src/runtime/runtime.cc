#include "runtime/runtime.h"

#include <unistd.h>

#include "base/result.h"

namespace evac {
namespace {

/// Bounds the time between two polls for I/O.
constexpr int kMaximumResumesPerRound = 512;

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
  const auto resume_front = [](IntrusiveList<Waiter>& queue) {
    const std::coroutine_handle<> handle = queue.front().handle;
    queue.pop_front();
    handle.resume();
  };
  for (int count = 0; count < kMaximumResumesPerRound && !ready_.empty(); ++count) {
    resume_front(ready_);
  }
  IntrusiveList<Waiter> deferred;
  deferred.swap(deferred_);
  while (!deferred.empty()) resume_front(deferred);
}

std::optional<TimePoint> Runtime::get_next_deadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline;
}

}  // namespace evac
