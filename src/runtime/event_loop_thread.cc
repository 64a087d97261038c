#include "runtime/event_loop_thread.h"

#include <sched.h>

namespace evac {

EventLoopThread::EventLoopThread() {
  std::promise<EventLoop*> started;
  std::future<EventLoop*> started_loop = started.get_future();
  thread_.start([this, started = std::move(started)]() mutable {
    std::optional<EventLoop> loop;
    try {
      started.set_value(&loop.emplace());
    } catch (const std::system_error&) {
      return started.set_exception(std::current_exception());
    }
    while (!is_stopping_) loop->run_once(1h);
  });
  loop_ = started_loop.get();
}

EventLoopThread::~EventLoopThread() {
  post([this] { is_stopping_ = true; });
}

size_t get_available_core_count() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
}

}  // namespace evac
