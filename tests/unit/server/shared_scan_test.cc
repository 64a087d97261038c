#include "server/copy/shared_scan.h"

#include <gtest/gtest.h>

#include <numeric>

#include "support/store_fixture.h"

namespace evac::shared_scan_test {
namespace {

constexpr uint32_t kBatchBlocks = BufferBudget::kBatchBlocks;

class CompetingScanTest : public testing::Test, protected StoreFixture {
 protected:
  CompetingScanTest() : StoreFixture(64 * kMiB, 512) {
    EVAC_CHECK(reopen() && write_batch(make_extent(0), make_data_blocks(0, 2 * kBatchBlocks, 1)));
  }

  Task<void> read_batch(SharedScan& scan, uint64_t reader, uint32_t batch_index) {
    FetchBlocksRequest request{.header = {.extent = make_extent(0)},
                               .indices = std::vector<uint32_t>(kBatchBlocks),
                               .priority = IoPriority::critical,
                               .shared_remaining_count = (2 - batch_index) * kBatchBlocks};
    std::iota(request.indices.begin(), request.indices.end(), batch_index * kBatchBlocks);
    co_await scan.read_batch(reader, request, budget, *store);
  }

  BufferBudget budget;
  std::array<SharedScan, 3> scans;
};

TEST_F(CompetingScanTest, ScansOfOneDiskDoNotDeadlockOnItsBuffers) {
  std::array<BufferBudget::Lease, 2> leases;
  for (auto& lease : leases) {
    lease = runtime.run(budget.acquire_lease(IoPriority::critical, kBatchBlocks));
  }
  TaskScope readers;
  for (SharedScan& scan : scans) {
    readers.spawn(read_batch(scan, 1, 0));
    readers.spawn(read_batch(scan, 2, 1));
  }
  runtime.run_for(2s);
  leases = {};
  runtime.run_for(10s);
  EXPECT_TRUE(readers.is_empty());
}

}  // namespace
}  // namespace evac::shared_scan_test
