#include "runtime/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "runtime/event_loop_thread.h"

namespace evac::worker_pool_test {
namespace {

TEST(WorkerPoolTest, JobsOfOneLoopRunAtTheSameTime) {
  if (get_available_core_count() < 2) GTEST_SKIP() << "needs two cores";
  EventLoop loop;
  std::latch both_started(2);
  EXPECT_TRUE(loop.run(run_concurrently(2, 2, [&](size_t) -> Task<Result<void>> {
    co_await run_on_worker(kMinimumWorkerBytes, [&] { both_started.arrive_and_wait(); });
    co_return {};
  })));
}

TEST(WorkerPoolTest, NoFunctionRunsAfterItsJobWasDestroyedOrCompleted) {
  EventLoop loop;
  std::atomic<int> start_count = 0;
  std::atomic<int> end_count = 0;
  for (int index = 0; index < 300; ++index) {
    const int previous_count = end_count;
    std::optional<WorkerJob> job(std::in_place, [&] {
      ++start_count;
      std::this_thread::sleep_for(100us);
      ++end_count;
    });
    std::this_thread::sleep_for(1us * (index % 50));
    if (index % 2 == 0) {
      job->complete_now();
      ASSERT_EQ(end_count, previous_count + 1);
      loop.run(job->wait_until_complete());
    }
    job.reset();
    ASSERT_EQ(start_count, end_count);
  }
}

}  // namespace
}  // namespace evac::worker_pool_test
