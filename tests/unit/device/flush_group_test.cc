#include "disk/device/flush_group.h"

#include <gtest/gtest.h>

#include "support/virtual_runtime.h"

namespace evac::flush_group_test {
namespace {

constexpr Duration kFlushTime = 10ms;

class FlushGroupTest : public testing::Test {
 protected:
  /// The time at which a write succeeded, or nothing if it failed.
  using Outcome = std::optional<Duration>;

  Task<Result<void>> flush_cache() {
    co_await sleep_for(kFlushTime);
    if (++flush_count_ == failing_flush_number_) co_return make_error(ErrorCode::io_error, "flush");
    co_return {};
  }

  static Task<Result<void>> write_to_cache(Duration duration, Result<void> result = {}) {
    co_await sleep_for(duration);
    co_return result;
  }

  static Task<Outcome> time_write(Task<Result<void>> write) {
    const TimePoint start_time = get_now();
    if (!co_await write) co_return std::nullopt;
    co_return get_now() - start_time;
  }

  std::vector<Outcome> run_writes(const std::vector<Duration>& durations) {
    std::vector<Task<Outcome>> writes;
    writes.reserve(durations.size());
    for (const Duration duration : durations) {
      writes.push_back(time_write(group_.write_durably(write_to_cache(duration))));
    }
    return runtime_.run(wait_for_all(std::move(writes)));
  }

  /// Runs a write whose shared flush starts after 1 ms, and a durable write that takes `duration`.
  std::vector<Outcome> run_mixed_writes(Duration duration, Result<void> result = {}) {
    std::vector<Task<Outcome>> writes;
    writes.push_back(time_write(group_.write_durably(write_to_cache(1ms))));
    writes.push_back(
        time_write(group_.run_durable_write(write_to_cache(duration, std::move(result)))));
    return runtime_.run(wait_for_all(std::move(writes)));
  }

  VirtualRuntime runtime_{1};
  int flush_count_ = 0;
  int failing_flush_number_ = 0;
  FlushGroup group_{[this] { return flush_cache(); }};
};

TEST_F(FlushGroupTest, WriteWaitsForAFlushThatStartsAfterIt) {
  EXPECT_EQ(run_writes({1ms, 1ms, 2ms, 9ms, 12ms}),
            (std::vector<Outcome>{11ms, 11ms, 21ms, 21ms, 31ms}));
  EXPECT_EQ(flush_count_, 3);
}

TEST_F(FlushGroupTest, FailedFlushFailsEveryWriteInProgressAndNoLaterOne) {
  failing_flush_number_ = 1;
  EXPECT_EQ(run_writes({1ms, 2ms, 15ms}), std::vector<Outcome>(3));
  EXPECT_EQ(run_writes({1ms}), std::vector<Outcome>{11ms});
}

TEST_F(FlushGroupTest, FailedDurableWriteFailsTheWritesOfAnOverlappingFlush) {
  for (const Duration duration : {500us, 5000us, 20000us}) {
    EXPECT_EQ(run_mixed_writes(duration, make_error(ErrorCode::io_error, "write")),
              std::vector<Outcome>(2));
  }
  EXPECT_EQ(run_mixed_writes(20ms), (std::vector<Outcome>{20ms, 20ms}));
}

TEST_F(FlushGroupTest, FailedFlushFailsAnOverlappingDurableWriteAndNoEarlierOne) {
  failing_flush_number_ = 1;
  EXPECT_EQ(run_mixed_writes(5ms), std::vector<Outcome>(2));
  failing_flush_number_ = 2;
  EXPECT_EQ(run_mixed_writes(500us), (std::vector<Outcome>{std::nullopt, 500us}));
}

TEST_F(FlushGroupTest, FailedWriteIsReportedWithoutAFlush) {
  const Result<void> result = runtime_.run(
      group_.write_durably(write_to_cache(1ms, make_error(ErrorCode::no_space, "write"))));
  EXPECT_EQ(result.error().code, ErrorCode::no_space);
  EXPECT_EQ(flush_count_, 0);
}

TEST_F(FlushGroupTest, CancelledWriteDoesNotCancelTheFlushOfOthers) {
  TaskScope cancelled;
  const auto write_until_timeout = [&]() -> Task<void> {
    EXPECT_FALSE(co_await run_with_timeout(5ms, group_.write_durably(write_to_cache(1ms))));
  };
  cancelled.spawn(write_until_timeout());
  EXPECT_EQ(run_writes({1ms}), std::vector<Outcome>{11ms});
}

}  // namespace
}  // namespace evac::flush_group_test
