#include "runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <span>
#include <system_error>

#include "base/signal_blocker.h"
#include "base/thread.h"

namespace evac {
namespace {

constexpr size_t kMaximumEventCount = 256;

uint64_t read_random_seed() {
  uint64_t seed = 0;
  EVAC_CHECK(::getrandom(&seed, sizeof seed, 0) == sizeof seed);
  return seed;
}

void add_to_epoll(int epoll, int descriptor, uint32_t events, void* context) {
  epoll_event event{.events = events, .data = {.ptr = context}};
  EVAC_CHECK(::epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) == 0);
}

/// Returns the elements of `events` that it has filled.
std::span<epoll_event> wait_for_events(int epoll, std::span<epoll_event> events, Duration timeout) {
  const timespec timeout_spec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int count =
      ::epoll_pwait2(epoll, events.data(), static_cast<int>(events.size()), &timeout_spec, nullptr);
  EVAC_CHECK(count >= 0 || errno == EINTR);
  return events.first(std::max(count, 0));
}

}  // namespace

EventLoop::Watch::Watch(int descriptor) : loop_(get_current()), descriptor_(descriptor) {
  add_to_epoll(loop_.epoll_.get(), descriptor_, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, this);
}

EventLoop::Watch::~Watch() { ::epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr); }

EventLoop::EventLoop()
    : Runtime(read_random_seed()),
      activation_(std::in_place, *this),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      wakeup_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!epoll_.is_valid() || !wakeup_.is_valid()) {
    throw std::system_error(errno, std::system_category(), "cannot create an event loop");
  }
  add_to_epoll(epoll_.get(), wakeup_.get(), EPOLLIN | EPOLLET, nullptr);
  // The default slack of 50 us is half the service time of a request to a solid-state disk.
  ::prctl(PR_SET_TIMERSLACK, 1000UL);
}

EventLoop::~EventLoop() = default;

EventLoop& EventLoop::get_current() { return dynamic_cast<EventLoop&>(Runtime::get_current()); }

void EventLoop::post(std::move_only_function<void()> function) {
  const std::scoped_lock lock(posted_mutex_);
  posted_.push_back(std::move(function));
  if (posted_.size() == 1) ::eventfd_write(wakeup_.get(), 1);
}

Task<void> EventLoop::run_on_new_thread(std::move_only_function<void()> function) {
  struct Call {
    std::mutex mutex;
    /// Null once the caller has been cancelled, after which the loop may be destroyed.
    EventLoop* loop = nullptr;
    std::move_only_function<void()> function;
    Signal completed;
  };
  const auto call = std::make_shared<Call>();
  call->loop = this;
  const ScopeExit detach_loop([&] {
    const std::scoped_lock lock(call->mutex);
    call->loop = nullptr;
  });
  call->function = std::move(function);
  const auto start_thread = [&] {
    const SignalBlocker blocker;
    try {
      Thread::start_detached([call] {
        // Whatever the function holds, such as a file's lock, is released before the caller
        // resumes.
        std::exchange(call->function, nullptr)();
        const std::scoped_lock lock(call->mutex);
        if (call->loop != nullptr) call->loop->post([call] { call->completed.notify_all(); });
      });
    } catch (const std::system_error&) {
      return false;
    }
    return true;
  };
  // At the process's limit of threads, the caller's timeout ends the wait.
  while (!start_thread()) co_await sleep_for(10ms);
  co_await call->completed.wait();
}

void EventLoop::run_until_empty(const TaskScope& scope) {
  for (run_round(); !scope.is_empty(); run_round()) poll_events(1h);
}

void EventLoop::run_once(Duration timeout) {
  poll_events(timeout);
  run_round();
}

void EventLoop::poll_events(Duration maximum_timeout) {
  const TimePoint start_time = get_now();
  const TimePoint deadline =
      has_ready() ? start_time : get_next_deadline().value_or(TimePoint::max());
  const Duration timeout = std::clamp(deadline - start_time, Duration(0), maximum_timeout);
  std::array<epoll_event, kMaximumEventCount> buffer;
  dispatch_events(wait_for_events(epoll_.get(), buffer, timeout));
}

void EventLoop::dispatch_events(std::span<const epoll_event> events) {
  bool has_posted_functions = false;
  for (const epoll_event& event : events) {
    auto* watch = static_cast<Watch*>(event.data.ptr);
    if (watch == nullptr) {
      has_posted_functions = true;
      continue;
    }
    watch->is_hung_up |= (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if ((event.events & EPOLLIN) != 0 || watch->is_hung_up) {
      watch->is_readable = true;
      watch->readable.notify_all();
    }
    if ((event.events & EPOLLOUT) != 0 || watch->is_hung_up) {
      watch->is_writable = true;
      watch->writable.notify_all();
    }
  }
  // Posted functions can destroy watches, so they run after the events have been dispatched.
  if (has_posted_functions) run_posted_functions();
}

void EventLoop::run_posted_functions() {
  std::vector<std::move_only_function<void()>> functions;
  {
    const std::scoped_lock lock(posted_mutex_);
    functions.swap(posted_);
  }
  for (auto& function : functions) function();
}

}  // namespace evac
