#include "mirror/pull_slots.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace evac::pull_slots_test {
namespace {

TEST(PullSlotsTest, OneSourceLeavesASlotToEachOtherUpToTheBound) {
  const EventLoop loop;
  PullSlots slots;
  std::vector<PullSlots::Permit> permits;
  while (PullSlots::Permit permit = slots.try_acquire("acme")) permits.push_back(std::move(permit));
  EXPECT_EQ(permits.size(), PullSlots::kSharedCount);
  for (size_t index = 0; index < PullSlots::kSharedCount; ++index) {
    EXPECT_TRUE(permits.emplace_back(slots.try_acquire(std::to_string(index))));
    EXPECT_FALSE(slots.try_acquire(std::to_string(index)));
  }
  EXPECT_FALSE(slots.try_acquire("beta"));
  permits.front().reset();
  EXPECT_FALSE(slots.try_acquire("acme"));
  EXPECT_TRUE(slots.try_acquire("beta"));
}

}  // namespace
}  // namespace evac::pull_slots_test
