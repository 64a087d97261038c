#include "disk/device/flush_thread.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <system_error>

#include "base/signal_blocker.h"

namespace evac {
namespace {

enum class Phase : uint8_t { starting, idle, flushing, stopping };

void close_between(int lower, int higher) {
  if (lower + 1 < higher) ::close_range(lower + 1, higher - 1, 0);
}

}  // namespace

void isolate_descriptors(int first, int second) {
  const auto [lower, higher] = std::minmax(first, second);
  if (::close_range(higher + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) != 0) return;
  close_between(STDERR_FILENO, lower);
  close_between(lower, higher);
}

struct FlushThread::State {
  void run_flushes(int descriptor, int completion_event) {
    isolate_descriptors(descriptor, completion_event);
    phase = Phase::idle;
    phase.notify_all();
    while (true) {
      phase.wait(Phase::idle);
      if (phase == Phase::stopping) return;
      result = ::fdatasync(descriptor) == 0 ? 0 : -errno;
      Phase expected = Phase::flushing;
      if (!phase.compare_exchange_strong(expected, Phase::idle)) return;
      ::eventfd_write(completion_event, 1);
    }
  }

  std::atomic<Phase> phase = Phase::starting;
  int result = 0;
};

std::unique_ptr<FlushThread> FlushThread::start(int descriptor) {
  FileDescriptor completion_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (completion_event.get() < 0) return nullptr;
  try {
    return std::make_unique<FlushThread>(descriptor, std::move(completion_event));
  } catch (const std::system_error&) {
    return nullptr;
  }
}

FlushThread::FlushThread(int descriptor, FileDescriptor completion_event)
    : state_(std::make_shared<State>()),
      completion_event_(std::move(completion_event)),
      watch_(completion_event_.get()) {
  const SignalBlocker blocker;
  thread_ = std::thread(&State::run_flushes, state_, descriptor, completion_event_.get());
  state_->phase.wait(Phase::starting);
}

FlushThread::~FlushThread() {
  const bool is_flushing = state_->phase.exchange(Phase::stopping) == Phase::flushing;
  state_->phase.notify_all();
  if (is_flushing) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

Task<int> FlushThread::flush() {
  state_->phase = Phase::flushing;
  state_->phase.notify_all();
  // Each write to the event is an edge, so its counter needs no read.
  while (state_->phase == Phase::flushing) co_await watch_.readable.wait();
  co_return state_->result;
}

}  // namespace evac
