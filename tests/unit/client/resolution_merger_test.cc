#include "client/resolution_merger.h"

#include <gmock/gmock.h>

#include <ranges>

#include "runtime/task_scope.h"
#include "support/virtual_runtime.h"

namespace evac::resolution_merger_test {
namespace {

class ResolutionMergerTest : public testing::Test {
 protected:
  static constexpr Duration kResolutionTime = 10ms;

  /// Records the number of the resolution whose result the read gets, or 0 for an error.
  Task<void> read_block(uint64_t sequence_number, Duration timeout = 1s) {
    const auto resolve = [this]() -> Task<Result<Block>> {
      const uint64_t number = ++resolution_count_;
      co_await sleep_for(kResolutionTime);
      if (number == failing_number_) co_return make_error(ErrorCode::timeout, "no response");
      co_return Block{.version = {1, number}};
    };
    const Result<Block> block =
        co_await merger_.resolve_block({}, sequence_number, get_now() + timeout, resolve);
    results_[sequence_number] = block ? block->version.minor : 0;
  }

  std::vector<uint64_t> wait_for_results() {
    runtime_.run_for(10 * kResolutionTime);
    const auto values = results_ | std::views::values;
    return {values.begin(), values.end()};
  }

  VirtualRuntime runtime_;
  uint64_t last_sequence_number_ = 2;
  uint64_t resolution_count_ = 0;
  uint64_t failing_number_ = 0;
  std::map<uint64_t, uint64_t> results_;
  ResolutionMerger merger_{last_sequence_number_};
  TaskScope reads_;
};

TEST_F(ResolutionMergerTest, ReadsShareOnlyAResolutionThatStartsAfterThem) {
  reads_.spawn(read_block(1));
  runtime_.run_for(1ms);
  last_sequence_number_ = 4;
  for (const uint64_t sequence_number : {2, 3, 4}) reads_.spawn(read_block(sequence_number));
  EXPECT_THAT(wait_for_results(), testing::ElementsAre(1, 1, 2, 2));
}

TEST_F(ResolutionMergerTest, FailureConcernsOnlyItsOwnRead) {
  failing_number_ = 1;
  for (const uint64_t sequence_number : {1, 2}) reads_.spawn(read_block(sequence_number));
  EXPECT_THAT(wait_for_results(), testing::ElementsAre(0, 2));
}

TEST_F(ResolutionMergerTest, CancellationPassesTheResolutionToAWaitingRead) {
  TaskScope cancelled_read;
  cancelled_read.spawn(read_block(1));
  reads_.spawn(read_block(2));
  runtime_.run_for(1ms);
  cancelled_read.cancel_all();
  EXPECT_THAT(wait_for_results(), testing::ElementsAre(2));
}

TEST_F(ResolutionMergerTest, ReadResolvesByItselfAfterItsDeadline) {
  for (const uint64_t sequence_number : {1, 2}) reads_.spawn(read_block(sequence_number, 1ms));
  EXPECT_THAT(wait_for_results(), testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace evac::resolution_merger_test
