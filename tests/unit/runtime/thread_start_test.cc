// A child that is forked during pthread_create can free the storage of a reused stack twice.

#include <gtest/gtest.h>

#include <cstdlib>
#include <future>

#include "base/fork_guard.h"
#include "base/thread.h"
#include "runtime/event_loop_thread.h"

namespace evac::thread_start_test {
namespace {

bool is_blocked_by_fork(const std::function<void()>& function) {
  ForkGuard::block_other_threads();
  const std::future<void> call = std::async(std::launch::async, function);
  const bool is_blocked = call.wait_for(200ms) == std::future_status::timeout;
  ForkGuard::unblock_in_parent();
  return is_blocked;
}

TEST(ThreadStartTest, LoopThreadDoesNotStartDuringAFork) {
  EXPECT_TRUE(is_blocked_by_fork([] { const EventLoopThread thread; }));
}

TEST(ThreadStartTest, BlockingCallDoesNotStartDuringAFork) {
  EXPECT_TRUE(is_blocked_by_fork([] {
    EventLoop loop;
    loop.run(loop.run_blocking([] {}));
  }));
}

/// Returns the number of threads that have started on a stack of glibc's cache.
int count_reused_stacks_after_fork() {
  const pthread_t cached = std::async(std::launch::async, ::pthread_self).get();
  Thread::record_fork();
  // The descriptor of a thread lies in its stack.
  int reused_count = EventLoopThread().call(::pthread_self) == cached ? 1 : 0;
  EventLoop loop;
  for (int count = 0; count < 100; ++count) {
    loop.run(loop.run_blocking([&] { reused_count += ::pthread_self() == cached ? 1 : 0; }));
  }
  return reused_count;
}

TEST(ThreadStartTest, ForkedChildReusesNoCachedStack) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(count_reused_stacks_after_fork()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace evac::thread_start_test
