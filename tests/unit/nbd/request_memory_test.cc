#include "nbd/request_memory.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"
#include "runtime/task_scope.h"

namespace evac::nbd::request_memory_test {
namespace {

TEST(RequestMemoryTest, StalledConnectionLeavesOthersTheirReservations) {
  EventLoop loop;
  const auto budget = std::make_shared<MemoryBudget>(kBudgetHeadroom + kMiB);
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
  EXPECT_FALSE(budget->try_acquire(kBudgetHeadroom + 1));
  excess.reset();
  EXPECT_TRUE(budget->try_acquire(kBudgetHeadroom + kMiB));
}

TEST(RequestMemoryTest, QueuesOfWaitingConnectionsLeaveRoomForTheLargestRequest) {
  EventLoop loop;
  const auto gateway_budget = std::make_shared<MemoryBudget>();
  const std::shared_ptr<MemoryBudget> share(gateway_budget, &gateway_budget->get_share("alice"));
  const auto try_acquire = [&](RequestMemory& memory, size_t byte_count) {
    return loop.run(memory.acquire_bytes(byte_count, [] { return true; }));
  };
  std::array connections = {RequestMemory(share), RequestMemory(share), RequestMemory(share),
                            RequestMemory(share)};
  std::vector<RequestMemory::Permit> permits;
  for (RequestMemory& waiting : std::span(connections).first(3)) {
    while (auto permit = try_acquire(waiting, kMiB)) permits.push_back(std::move(permit));
  }
  EXPECT_TRUE(try_acquire(connections.back(), 32 * kMiB + kBlockSize));
}

}  // namespace
}  // namespace evac::nbd::request_memory_test
