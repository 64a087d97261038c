#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/semaphore.h"

namespace evac::task_test {
namespace {

using testing::ElementsAre;

/// A runtime whose clock only `advance_time` moves.
class TaskTest : public testing::Test, public Runtime {
 protected:
  TaskTest() : Runtime(1), activation_(*this) {}

  TimePoint get_now() const override { return now_; }
  WallTime get_wall_time() const override { return {}; }

  void advance_time(Duration duration = 0s) {
    while (has_ready()) run_round();
    now_ += duration;
    for (run_round(); has_ready();) run_round();
  }

  Task<Result<int>> compute_after(Duration delay, int value) {
    const ScopeExit record([&] { events.push_back(value); });
    co_await sleep_for(delay);
    co_return value;
  }

  template <typename T>
  void spawn_into(std::optional<T>& result, Task<T> task) {
    scope.spawn(internal::store_result(std::move(task), result));
  }

  Task<void> hold_permit(size_t count, int label) {
    const Semaphore::Permit permit = co_await semaphore.acquire(count);
    events.push_back(label);
    co_await sleep_for(1s);
  }

  std::vector<int> events;
  Semaphore semaphore{4};
  TaskScope scope;

 private:
  Activation activation_;
  TimePoint now_;
};

TEST_F(TaskTest, WaitForAllKeepsArgumentOrder) {
  std::vector<Task<Result<int>>> tasks;
  tasks.push_back(compute_after(2s, 1));
  tasks.push_back(compute_after(1s, 2));
  std::optional<std::vector<Result<int>>> results;
  spawn_into(results, wait_for_all(std::move(tasks)));
  advance_time(1s);
  EXPECT_FALSE(results);
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(2, 1));
  EXPECT_EQ(results.value()[0].value(), 1);
  EXPECT_EQ(results.value()[1].value(), 2);
}

TEST_F(TaskTest, WaitForFirstCancelsTheOthers) {
  std::vector<Task<Result<int>>> tasks;
  tasks.push_back(compute_after(2s, 1));
  tasks.push_back(compute_after(1s, 2));
  std::optional<Result<int>> result;
  spawn_into(result, wait_for_first(std::move(tasks)));
  advance_time(1s);
  EXPECT_EQ(result.value().value(), 2);
  EXPECT_THAT(events, ElementsAre(2, 1));
  EXPECT_FALSE(get_next_deadline());
}

TEST_F(TaskTest, CancellationDestroysLocalsAndSkipsUnstartedTasks) {
  std::optional<Result<int>> result;
  spawn_into(result, compute_after(1s, 1));
  advance_time();
  spawn_into(result, compute_after(1s, 2));
  scope.cancel_all();
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1));
  EXPECT_FALSE(result);
}

TEST_F(TaskTest, TimeoutCancelsOnlyALateTask) {
  std::optional<Result<int>> timely;
  std::optional<Result<int>> late;
  spawn_into(timely, run_with_timeout(2s, compute_after(1s, 1)));
  spawn_into(late, run_with_timeout(2s, compute_after(9s, 2)));
  advance_time(1s);
  advance_time(1s);
  EXPECT_EQ(timely.value().value(), 1);
  EXPECT_EQ(late.value().error().code, ErrorCode::timeout);
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(TaskTest, RunConcurrentlyStartsNoIndexAfterAnError) {
  const auto run_index = [&](size_t index) -> Task<Result<void>> {
    std::ignore = co_await compute_after(1s, static_cast<int>(index));
    if (index == 2) co_return make_error(ErrorCode::io_error, "index=2");
    co_return {};
  };
  std::optional<Result<void>> result;
  spawn_into(result, run_concurrently(10, 2, run_index));
  for (int step = 0; step < 10; ++step) advance_time(1s);
  EXPECT_THAT(events, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(result.value().error().message, "index=2");
}

TEST_F(TaskTest, SignalWaitReturnsPredicateAtDeadline) {
  Signal signal;
  bool is_set = false;
  std::optional<bool> expired;
  std::optional<bool> notified;
  spawn_into(expired, signal.wait_until(get_now() + 1s, [&] { return is_set; }));
  spawn_into(notified, signal.wait_until(get_now() + 9s, [&] { return is_set; }));
  advance_time(1s);
  is_set = true;
  signal.notify_all();
  EXPECT_FALSE(notified.has_value());
  advance_time();
  EXPECT_EQ(expired, false);
  EXPECT_EQ(notified, true);
}

TEST_F(TaskTest, TaskOfHigherPriorityResumesFirstAfterEverySuspension) {
  Signal signal;
  const auto record_wakeups = [&](int label) -> Task<void> {
    co_await signal.wait();
    events.push_back(label);
    co_await sleep_for(1s);
    events.push_back(label);
  };
  const auto spawn_child = [&]() -> Task<void> {
    co_await yield_round();
    scope.spawn(record_wakeups(1));
  };
  scope.spawn(record_wakeups(3), TaskPriority::low);
  advance_time();
  scope.spawn(record_wakeups(2));
  advance_time();
  scope.spawn(spawn_child(), TaskPriority::high);
  advance_time();
  signal.notify_all();
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 1, 2, 3));
}

TEST_F(TaskTest, BacklogDelaysNoTimerOfHighPriorityAndStarvesNoLowPriority) {
  constexpr int kBacklogSize = 10000;
  const auto record_label = [&](int label) -> Task<void> {
    events.push_back(label);
    co_return;
  };
  const auto record_tick = [&]() -> Task<void> {
    set_task_priority(TaskPriority::high);
    co_await sleep_for(0s);
    events.push_back(1);
  };
  scope.spawn(record_tick());
  run_round();
  for (int count = 0; count < kBacklogSize; ++count) scope.spawn(record_label(2));
  scope.spawn(record_label(3), TaskPriority::low);
  run_round();
  ASSERT_LT(events.size(), kBacklogSize);
  EXPECT_EQ(events.front(), 1);
  EXPECT_EQ(events.back(), 3);
}

TEST_F(TaskTest, SemaphoreIsFifoAndClampsLargeRequests) {
  scope.spawn(hold_permit(3, 1));
  scope.spawn(hold_permit(100, 2));
  scope.spawn(hold_permit(1, 3));
  advance_time();
  EXPECT_THAT(events, ElementsAre(1));
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1, 2));
  advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
}

TEST_F(TaskTest, CancelledSemaphoreWaiterUnblocksItsSuccessor) {
  TaskScope cancelled;
  scope.spawn(hold_permit(3, 1));
  cancelled.spawn(hold_permit(4, 2));
  scope.spawn(hold_permit(1, 3));
  advance_time();
  cancelled.cancel_all();
  advance_time();
  EXPECT_THAT(events, ElementsAre(1, 3));
}

TEST(EventLoopTest, CancelledBlockingFunctionOutlivesItsCallerAndLoop) {
  std::promise<void> released;
  std::promise<void> ended;
  std::future<void> has_ended = ended.get_future();
  {
    EventLoop loop;
    auto block_thread = [is_released = released.get_future(), ended = std::move(ended)]() mutable {
      is_released.wait();
      ended.set_value();
      return Result<void>();
    };
    EXPECT_FALSE(loop.run(run_with_timeout(1ms, loop.run_blocking(std::move(block_thread)))));
  }
  released.set_value();
  has_ended.get();
}

TEST(EventLoopTest, RunsBlockingFunctionOnAnotherThreadAndPostedOneOnItsOwn) {
  EventLoop loop;
  std::thread::id blocking_thread;
  std::thread::id posted_thread;
  loop.run(loop.run_blocking([&] {
    blocking_thread = std::this_thread::get_id();
    loop.post([&] { posted_thread = std::this_thread::get_id(); });
  }));
  EXPECT_NE(blocking_thread, std::this_thread::get_id());
  EXPECT_EQ(posted_thread, std::this_thread::get_id());
}

}  // namespace
}  // namespace evac::task_test
