#include "client/attempt_limiter.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/virtual_runtime.h"

namespace evac::attempt_limiter_test {
namespace {

class AttemptLimiterTest : public testing::Test {
 protected:
  static constexpr size_t kLimit = AttemptLimiter::kBaseLimit;

  /// Starts `count` attempts, which keep their permits until the test releases them.
  void start_attempts(size_t volume_index, size_t count, size_t block_count, TaskScope& scope) {
    while (shares_.size() <= volume_index) shares_.emplace_back(limiter_);
    for (size_t index = 0; index < count; ++index)
      scope.spawn(acquire_permit(volume_index, block_count));
    runtime_.run_for(1ms);
  }

  Task<void> acquire_permit(size_t volume_index, size_t block_count) {
    AttemptLimiter::Permit permit =
        co_await shares_[volume_index].acquire_permit(block_count, /*sequence_number=*/0);
    permits_.push_back(std::move(permit));
    granted_volumes_.push_back(volume_index);
  }

  void release_oldest_permit() {
    permits_.pop_front();
    runtime_.run_for(1ms);
  }

  VirtualRuntime runtime_;
  PeerMonitor peers_;
  AttemptLimiter limiter_{peers_};
  std::deque<AttemptLimiter::Share> shares_;
  std::deque<AttemptLimiter::Permit> permits_;
  std::vector<size_t> granted_volumes_;
  TaskScope attempts_;
};

TEST_F(AttemptLimiterTest, QuietVolumeDoesNotWaitBesideOneThatUsesTheLimit) {
  start_attempts(0, 100, 16, attempts_);
  EXPECT_EQ(permits_.size(), kLimit / 16);
  start_attempts(1, 8, 1, attempts_);
  EXPECT_EQ(permits_.size(), kLimit / 16 + 8);
}

TEST_F(AttemptLimiterTest, ManyVolumesStayWithinTheLimitAndAreServedInTurn) {
  constexpr size_t kVolumeCount = 200;
  for (size_t index = 0; index < kVolumeCount; ++index) start_attempts(index, 100, 1, attempts_);
  EXPECT_EQ(permits_.size(), kLimit + kLimit / 4);
  granted_volumes_.clear();
  for (size_t count = 0; count < 2 * kVolumeCount; ++count) release_oldest_permit();
  for (size_t index = 0; index < kVolumeCount; ++index) {
    EXPECT_THAT(std::ranges::count(granted_volumes_, index),
                testing::AllOf(testing::Ge(1), testing::Le(3)));
  }
}

TEST_F(AttemptLimiterTest, CancelledAttemptsTakeNoPermit) {
  start_attempts(0, 1, kLimit, attempts_);
  TaskScope cancelled;
  start_attempts(0, 3, kLimit, cancelled);
  // The first of them is granted, but has not resumed yet.
  permits_.clear();
  cancelled.cancel_all();
  start_attempts(0, 1, kLimit, attempts_);
  EXPECT_EQ(permits_.size(), 1);
}

}  // namespace
}  // namespace evac::attempt_limiter_test
