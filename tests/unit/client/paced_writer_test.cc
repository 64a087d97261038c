#include "client/paced_writer.h"

#include <gmock/gmock.h>

#include "support/memory_volume.h"
#include "support/virtual_runtime.h"

namespace evac::paced_writer_test {
namespace {

/// Writes 1,024 MiB to a device that serves one MiB at a time in `service_time`. Returns the
/// longest queue after the first quarter.
size_t measure_queue_length(Duration service_time) {
  constexpr size_t kWriteCount = 1024;
  VirtualRuntime runtime;
  MemoryVolume volume(kMiB);
  volume.drops_writes = true;
  Semaphore device(1);
  size_t started_count = 0;
  size_t queue_length = 0;
  size_t longest_queue = 0;
  volume.before_request = [&](uint64_t) -> Task<Result<void>> {
    ++queue_length;
    if (++started_count > kWriteCount / 4) longest_queue = std::max(longest_queue, queue_length);
    const Semaphore::Permit permit = co_await device.acquire();
    co_await sleep_for(service_time);
    --queue_length;
    co_return {};
  };
  PacedWriter writer(volume);
  const Buffer data = Buffer::allocate_zeroed(kMiB);
  EXPECT_TRUE(runtime.run(
      run_concurrently(kWriteCount, kWriteCount, [&](size_t) { return writer.write(0, data); })));
  return longest_queue;
}

TEST(PacedWriterTest, KeepsTheQueueOfASlowDeviceNearTheTargetLatency) {
  EXPECT_THAT(measure_queue_length(20ms), testing::AllOf(testing::Ge(4), testing::Le(6)));
}

TEST(PacedWriterTest, OpensTheWholeWindowForAFastDevice) {
  EXPECT_EQ(measure_queue_length(500us), PacedWriter::kMaximumWindow / kMiB);
}

}  // namespace
}  // namespace evac::paced_writer_test
