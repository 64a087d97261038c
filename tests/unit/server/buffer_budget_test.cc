#include "server/copy/buffer_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/virtual_runtime.h"

namespace evac::buffer_budget_test {
namespace {

constexpr size_t kBatchBlocks = BufferBudget::kBatchBlocks;

class BufferBudgetTest : public testing::Test {
 protected:
  /// The returned lease is null until it is granted.
  BufferBudget::Lease& request_lease(IoPriority priority, size_t block_count = kBatchBlocks) {
    tasks.spawn(acquire_into(leases.emplace_back(), priority, block_count));
    runtime.run_for(1ms);
    return leases.back();
  }

  Task<void> acquire_into(BufferBudget::Lease& lease, IoPriority priority, size_t block_count) {
    lease = co_await budget.acquire_lease(priority, block_count);
  }

  VirtualRuntime runtime;
  BufferBudget budget;
  std::deque<BufferBudget::Lease> leases;
  TaskScope tasks;
};

TEST_F(BufferBudgetTest, ServesEveryPriorityWithin32MiB) {
  for (size_t rank = kCopyPriorities.size(); rank-- > 0;) {
    const BufferBudget::Lease& lease = request_lease(kCopyPriorities[rank]);
    runtime.run_for(BufferBudget::kReserveDelay);
    EXPECT_TRUE(lease);
    for (int count = 0; count < 3; ++count) request_lease(kCopyPriorities[rank]);
  }
  size_t leased_count = 0;
  for (const auto& lease : leases) leased_count += lease ? BufferBudget::get_block_count(lease) : 0;
  EXPECT_GE(leased_count, 2 * kBatchBlocks);
  EXPECT_LE(leased_count * kBlockSize, 32 * kMiB);
}

TEST_F(BufferBudgetTest, UrgentCopyWaitsForWholeBatch) {
  BufferBudget::Lease& first = request_lease(IoPriority::evacuation);
  request_lease(IoPriority::evacuation);
  const BufferBudget::Lease& urgent = request_lease(IoPriority::at_risk);
  runtime.run_for(500ms);
  first.reset();
  runtime.run_for(1ms);
  EXPECT_EQ(BufferBudget::get_block_count(urgent), kBatchBlocks);
}

TEST_F(BufferBudgetTest, GivesReleasedBlocksToMostUrgentWaiter) {
  request_lease(IoPriority::repair);
  BufferBudget::Lease& first = request_lease(IoPriority::evacuation, kBatchBlocks - 1);
  request_lease(IoPriority::evacuation, 1);
  const BufferBudget::Lease& earlier = request_lease(IoPriority::evacuation, kBatchBlocks - 1);
  const BufferBudget::Lease& urgent = request_lease(IoPriority::repair, kBatchBlocks - 1);
  EXPECT_FALSE(urgent);
  first.reset();
  runtime.run_for(1ms);
  EXPECT_TRUE(urgent);
  EXPECT_FALSE(earlier);
}

}  // namespace
}  // namespace evac::buffer_budget_test
