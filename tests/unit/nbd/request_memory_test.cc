#include "nbd/request_memory.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"
#include "runtime/task_scope.h"

namespace evac::nbd {
namespace {

TEST(RequestMemoryTest, StalledConnectionLeavesOthersTheirReservations) {
  EventLoop loop;
  const auto budget = std::make_shared<MemoryBudget>(kMiB);
  RequestMemory stalled(budget);
  RequestMemory other(budget);
  RequestMemory::Permit held = loop.run(stalled.acquire_bytes(kReservedConnectionMemory + kMiB));
  const RequestMemory::Permit reserved = loop.run(other.acquire_bytes(kReservedConnectionMemory));

  std::optional<RequestMemory::Permit> excess;
  TaskScope tasks;
  tasks.spawn(internal::store_result(other.acquire_bytes(kMiB), excess));
  loop.run_round();
  EXPECT_FALSE(excess);
  held.reset();
  loop.run(tasks.join());
  EXPECT_FALSE(budget->try_acquire(1));
  excess.reset();
  EXPECT_TRUE(budget->try_acquire(kMiB));
}

}  // namespace
}  // namespace evac::nbd
