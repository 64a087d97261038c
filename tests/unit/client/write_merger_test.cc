#include "client/write_merger.h"

#include <gmock/gmock.h>

#include "runtime/task_scope.h"
#include "support/virtual_runtime.h"

namespace evac::write_merger_test {
namespace {

using testing::ElementsAre;

class WriteMergerTest : public testing::Test {
 protected:
  static constexpr Duration kWriteTime = 10ms;

  Task<void> write_block(int number, uint32_t index = 0) {
    const auto write = [&]() -> Task<Result<void>> {
      sent_numbers_.push_back(number);
      co_await sleep_for(kWriteTime);
      if (number == failing_number_) co_return make_error(ErrorCode::timeout, "no response");
      co_return {};
    };
    if (co_await merger_.write_range({0, index, 1}, write)) acknowledged_numbers_.insert(number);
  }

  /// Starts the writes 1 to 7, of which the last three wait.
  void start_writes() {
    for (int number = 1; number <= 7; ++number) writes_.spawn(write_block(number));
    runtime_.run_for(kWriteTime / 2);
  }

  VirtualRuntime runtime_;
  int failing_number_ = 0;
  std::vector<int> sent_numbers_;
  std::set<int> acknowledged_numbers_;
  WriteMerger merger_;
  TaskScope writes_;
};

TEST_F(WriteMergerTest, WaitingWritesSucceedWithTheLatestOne) {
  start_writes();
  runtime_.run_for(kWriteTime);
  EXPECT_THAT(acknowledged_numbers_, ElementsAre(1, 2, 3, 4));
  runtime_.run_for(kWriteTime);
  EXPECT_THAT(sent_numbers_, ElementsAre(1, 2, 3, 4, 7));
  EXPECT_EQ(acknowledged_numbers_.size(), 7);
}

TEST_F(WriteMergerTest, FailedWriteAcknowledgesNoOther) {
  failing_number_ = 7;
  start_writes();
  runtime_.run_for(3 * kWriteTime);
  EXPECT_THAT(sent_numbers_, ElementsAre(1, 2, 3, 4, 7, 6));
  EXPECT_THAT(acknowledged_numbers_, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(WriteMergerTest, CancelledWriteAcknowledgesNoOther) {
  start_writes();
  TaskScope cancelled_write;
  cancelled_write.spawn(write_block(8));
  runtime_.run_for(kWriteTime);
  cancelled_write.cancel_all();
  runtime_.run_for(2 * kWriteTime);
  EXPECT_THAT(sent_numbers_, ElementsAre(1, 2, 3, 4, 8, 7));
  EXPECT_EQ(acknowledged_numbers_.size(), 7);
}

TEST_F(WriteMergerTest, WriteToAnotherBlockDoesNotWait) {
  start_writes();
  writes_.spawn(write_block(8, 1));
  runtime_.run_for(1ms);
  EXPECT_THAT(sent_numbers_, ElementsAre(1, 2, 3, 4, 8));
}

}  // namespace
}  // namespace evac::write_merger_test
