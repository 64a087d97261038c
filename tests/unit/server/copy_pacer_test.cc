#include "server/copy/copy_pacer.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "support/virtual_runtime.h"

namespace evac {
namespace {

class CopyPacerTest : public testing::Test {
 protected:
  static constexpr size_t kDiskCount = 20;

  void start_disks() {
    for (size_t index = 0; index < kDiskCount; ++index) tasks.spawn(copy_batches(index));
  }

  VirtualRuntime runtime;
  CopyPacer pacer;
  /// The disk index of each batch, in the order in which they started.
  std::vector<size_t> batches;
  TaskScope tasks;

 private:
  Task<void> copy_batches(size_t disk_index) {
    while (true) {
      CopyPacer::Ticket ticket(pacer);
      while (!co_await ticket.wait_for_turn(get_now() + 50ms)) {
      }
      pacer.record_batch(1'000'000);
      batches.push_back(disk_index);
    }
  }
};

TEST_F(CopyPacerTest, StaggersFirstBatchesAndServesDisksInTurn) {
  pacer.set_rate(1e6, kDiskCount);
  start_disks();
  runtime.run_for(20ms);
  EXPECT_EQ(batches.size(), 1U);
  runtime.run_for(100s);
  EXPECT_NEAR(static_cast<double>(batches.size()), 2000, 50);
  for (size_t index = kDiskCount + 1; index < batches.size(); ++index) {
    ASSERT_EQ(batches[index], batches[index - kDiskCount]);
  }
}

TEST_F(CopyPacerTest, SavesNoCreditWhileRateIsZero) {
  pacer.set_rate(0, kDiskCount);
  start_disks();
  runtime.run_for(10s);
  EXPECT_TRUE(batches.empty());
  pacer.set_rate(1e6, kDiskCount);
  runtime.run_for(20ms);
  EXPECT_EQ(batches.size(), 1U);
}

TEST_F(CopyPacerTest, ShrinksBatchesWithRateButNotDuringProbe) {
  pacer.set_rate(2e6, kDiskCount);
  EXPECT_EQ(pacer.get_batch_size(true) * kBlockSize, 512U << 10);
  EXPECT_EQ(pacer.get_batch_size(false), 1U);
  pacer.set_rate(20e6, kDiskCount);
  pacer.set_rate(0, kDiskCount);
  EXPECT_EQ(pacer.get_batch_size(true), get_maximum_batch_size(true));
}

}  // namespace
}  // namespace evac
