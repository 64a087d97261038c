// A child that is forked during pthread_create can free the storage of a reused stack twice.

#include <gtest/gtest.h>

#include <future>

#include "base/fork_guard.h"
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

}  // namespace
}  // namespace evac::thread_start_test
