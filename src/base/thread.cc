#include "base/thread.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include "base/fork_guard.h"

namespace evac {
namespace {

using ThreadFunction = std::move_only_function<void()>;

/// The detached threads of a forked child, whose stacks the next such start unmaps.
struct DetachedThreads {
  /// Held only within a ForkGuard.
  std::mutex mutex;
  std::vector<std::unique_ptr<Thread>> threads;
};

/// Null unless the process is a forked child. Never destroyed, because its threads outlive `exit`.
DetachedThreads* detached_threads = nullptr;

void* run_thread_function(void* argument) {
  const std::unique_ptr<ThreadFunction> function(static_cast<ThreadFunction*>(argument));
  (*function)();
  return nullptr;
}

/// Returns the mapping, which has the default size and a guard page, or nothing on failure.
std::span<std::byte> map_thread_stack(pthread_attr_t& attributes) {
  size_t size = 0;
  ::pthread_attr_getstacksize(&attributes, &size);
  const size_t guard_size = ::getpagesize();
  void* const address = ::mmap(nullptr, guard_size + size, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (address == MAP_FAILED) return {};
  const std::span mapping(static_cast<std::byte*>(address), guard_size + size);
  ::mprotect(address, guard_size, PROT_NONE);
  ::pthread_attr_setstack(&attributes, &mapping[guard_size], size);
  return mapping;
}

}  // namespace

Thread::~Thread() {
  if (handle_) ::pthread_join(*handle_, nullptr);
  if (!stack_.empty()) ::munmap(stack_.data(), stack_.size());
}

void Thread::start(ThreadFunction function) {
  const ForkGuard guard;
  auto* const argument = new ThreadFunction(std::move(function));
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  if (detached_threads != nullptr) stack_ = map_thread_stack(attributes);
  pthread_t handle{};
  const int error = detached_threads != nullptr && stack_.empty()
                        ? ENOMEM
                        : ::pthread_create(&handle, &attributes, run_thread_function, argument);
  ::pthread_attr_destroy(&attributes);
  if (error != 0) {
    delete argument;
    throw std::system_error(error, std::generic_category());
  }
  handle_ = handle;
}

void Thread::start_detached(ThreadFunction function) {
  const ForkGuard guard;
  auto thread = std::make_unique<Thread>();
  thread->start(std::move(function));
  if (detached_threads == nullptr) {
    ::pthread_detach(*std::exchange(thread->handle_, std::nullopt));
    return;
  }
  const std::scoped_lock lock(detached_threads->mutex);
  std::erase_if(detached_threads->threads, [](const std::unique_ptr<Thread>& other) {
    if (::pthread_tryjoin_np(*other->handle_, nullptr) == 0) other->handle_.reset();
    return !other->handle_;
  });
  detached_threads->threads.push_back(std::move(thread));
}

void Thread::record_fork() {
  // The parent's threads do not exist here, and one of their stacks can be the caller's.
  detached_threads = new DetachedThreads();
}

}  // namespace evac
