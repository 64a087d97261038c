#include "runtime/remote_runner.h"

#include <gtest/gtest.h>

#include "runtime/event_loop_thread.h"

namespace evac::remote_runner_test {
namespace {

class RemoteRunnerTest : public testing::Test {
 protected:
  void TearDown() override {
    thread.call([&] { scope.reset(); });
  }

  EventLoop loop;
  EventLoopThread thread;
  std::shared_ptr<TaskScope> scope = std::make_shared<TaskScope>();
  RemoteRunner runner{thread.get_loop(), scope};
};

TEST_F(RemoteRunnerTest, ReturnsTheResultFromTheOtherThread) {
  const auto check_thread = [&]() -> Task<bool> { co_return thread.is_current_thread(); };
  EXPECT_TRUE(loop.run(runner.run_task(check_thread())));
}

TEST_F(RemoteRunnerTest, TaskKeepsThePriorityOfItsCaller) {
  const auto get_priority = []() -> Task<TaskPriority> {
    co_return Runtime::get_current().get_priority();
  };
  const auto call_with_priority = [&](TaskPriority priority) -> Task<TaskPriority> {
    set_task_priority(priority);
    co_return co_await runner.run_task(get_priority());
  };
  for (const TaskPriority priority : {TaskPriority::high, TaskPriority::low}) {
    EXPECT_EQ(loop.run(call_with_priority(priority)), priority);
  }
}

TEST_F(RemoteRunnerTest, CancellationDestroysTheTaskOnItsThread) {
  Signal started;
  std::promise<bool> destroyed;
  const auto wait_forever = [&]() -> Task<bool> {
    const ScopeExit report([&] { destroyed.set_value(thread.is_current_thread()); });
    loop.post([&] { started.notify_all(); });
    co_await sleep_for(24h);
    co_return true;
  };
  const auto wait_for_start = [&]() -> Task<bool> {
    co_await started.wait();
    co_return false;
  };
  std::vector<Task<bool>> tasks;
  tasks.push_back(wait_for_start());
  tasks.push_back(runner.run_task(wait_forever()));
  EXPECT_FALSE(loop.run(wait_for_first(std::move(tasks))));
  EXPECT_TRUE(destroyed.get_future().get());
}

}  // namespace
}  // namespace evac::remote_runner_test
