#pragma once

#include <pthread.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <span>

namespace evac {

/// Like std::jthread, for the threads that the library can start in a forked child. There each maps
/// its own stack: if the parent was starting a thread during the fork, glibc's cache has a stack
/// whose reuse frees its thread-local storage twice.
class Thread {
 public:
  Thread() = default;
  Thread(const Thread&) = delete;
  /// Joins the thread, unless it is detached.
  ~Thread();

  /// Throws std::system_error if the thread cannot be created. Precondition: the first call.
  void start(std::move_only_function<void()> function);
  static void start_detached(std::move_only_function<void()> function);
  bool is_current() const { return handle_ && ::pthread_equal(*handle_, ::pthread_self()) != 0; }

  /// Call in a forked child, before it starts a thread.
  static void record_fork();

 private:
  std::optional<pthread_t> handle_;
  /// Empty if glibc has allocated the stack.
  std::span<std::byte> stack_;
};

}  // namespace evac
