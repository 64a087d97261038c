#include "disk/device/simulated_device.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "disk/health/synthetic_telemetry.h"
#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace evac::simulated_device_test {
namespace {

constexpr size_t kRequestSize = 75 * kPageSize;

class SimulatedDeviceTest : public testing::Test {
 protected:
  SimulatedDevice make_device(DiskModel model) {
    return {std::make_unique<MemoryDevice>(disk_), model};
  }

  /// Returns the microseconds that concurrent reads at `offsets` take.
  double time_reads(Device& device, const std::vector<uint64_t>& offsets) {
    const TimePoint start_time = get_now();
    EXPECT_TRUE(runtime_.run(run_concurrently(offsets.size(), offsets.size(), [&](size_t index) {
      return device.read(offsets[index], Buffer::allocate(kRequestSize));
    })));
    return to_seconds(get_now() - start_time) * 1e6;
  }

  /// Returns the microseconds that `request` takes.
  double time_request(Task<Result<void>> request) {
    const TimePoint start_time = get_now();
    EXPECT_TRUE(runtime_.run(std::move(request)));
    return to_seconds(get_now() - start_time) * 1e6;
  }

  bool reads_zeros(Device& device) {
    const Buffer buffer = Buffer::allocate(kBlockSize);
    EXPECT_TRUE(runtime_.run(device.read(0, buffer)));
    return std::ranges::equal(buffer.get_span(), get_zero_block().get_span());
  }

  VirtualRuntime runtime_;
  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>(kGiB);
};

TEST_F(SimulatedDeviceTest, HddServesOneRequestAtATimeAndSeeksUnlessSequential) {
  SimulatedDevice device = make_device(DiskModel::hdd);
  EXPECT_NEAR(time_reads(device, {kMiB}), 8000 + 2048, 0.1);
  EXPECT_NEAR(time_reads(device, {kMiB + kRequestSize}), 2048, 0.1);
  EXPECT_NEAR(time_reads(device, {0, 0}), 2 * (8000 + 2048), 0.1);
  EXPECT_TRUE(device.get_properties().is_rotational);
}

TEST_F(SimulatedDeviceTest, NearlineSeeksAndRotatesUnlessSequential) {
  SimulatedDevice device = make_device(DiskModel::nearline);
  constexpr int kReadCount = 2000;
  double total_time = 0;
  for (int count = 0; count < kReadCount; ++count) {
    const double positioning_time = time_reads(device, {kMiB}) - 2048;
    EXPECT_TRUE(positioning_time >= 800 && positioning_time <= 800 + 13500 + 8330);
    total_time += positioning_time;
  }
  // The mean of sqrt(abs(u - v)) is 8/15.
  EXPECT_NEAR(total_time / kReadCount, 800 + 13500.0 * 8 / 15 + 8330.0 / 2, 300);
  EXPECT_NEAR(time_reads(device, {kMiB + kRequestSize}), 2048, 0.1);
}

TEST_F(SimulatedDeviceTest, NearlineChargesRevolutionsForDurableWritesAndFlushes) {
  SimulatedDevice device = make_device(DiskModel::nearline);
  const Buffer data = Buffer::allocate_zeroed(kRequestSize);
  EXPECT_EQ(time_request(device.flush()), 0);
  EXPECT_NEAR(time_request(device.write_volatile(0, {data})), 2048, 0.1);
  EXPECT_NEAR(time_request(device.write(kRequestSize, {data})), 8330 + 2048, 0.1);
  runtime_.run_for(10ms);
  EXPECT_NEAR(time_request(device.write(2 * kRequestSize, {data})), 2 * 8330 - 10000 + 2048, 0.1);
  EXPECT_NEAR(time_request(device.flush()), 8330, 0.1);
  EXPECT_EQ(time_request(device.flush()), 0);
}

TEST_F(SimulatedDeviceTest, SuspendedTimingOutlastsHealing) {
  SimulatedDevice device = make_device(DiskModel::hdd);
  ASSERT_TRUE(device.inject_faults({.is_timing_suspended = true}));
  ASSERT_TRUE(device.inject_faults({.heal = true}));
  EXPECT_EQ(time_reads(device, {kMiB}), 0);
  ASSERT_TRUE(device.inject_faults({.is_timing_suspended = false}));
  EXPECT_NEAR(time_reads(device, {kMiB}), 8000 + 2048, 0.1);
}

TEST_F(SimulatedDeviceTest, HangHoldsWriteUntilHealed) {
  SimulatedDevice device = make_device(DiskModel::none);
  ASSERT_TRUE(device.inject_faults({.hang = Hang{}}));
  const auto heal_later = [&]() -> Task<void> {
    co_await sleep_for(100s);
    EXPECT_TRUE(disk_->pages.empty());
    EXPECT_TRUE(device.inject_faults({.heal = true}));
  };
  TaskScope tasks;
  tasks.spawn(heal_later());
  EXPECT_NEAR(time_request(device.write(0, {get_zero_block()})), 100e6, 0.1);
  EXPECT_FALSE(disk_->pages.empty());
}

TEST_F(SimulatedDeviceTest, HangRecursWithItsPeriod) {
  SimulatedDevice device = make_device(DiskModel::none);
  EXPECT_FALSE(device.inject_faults({.hang = Hang{5s, 5s}}));
  ASSERT_TRUE(device.inject_faults({.hang = Hang{2s, 5s}}));
  EXPECT_NEAR(time_reads(device, {0}), 2e6, 0.1);
  EXPECT_EQ(time_reads(device, {0}), 0);
  runtime_.run_for(3500ms);
  EXPECT_NEAR(time_request(device.flush()), 1.5e6, 0.1);
}

TEST_F(SimulatedDeviceTest, SsdServes32RequestsInParallel) {
  SimulatedDevice device = make_device(DiskModel::ssd);
  EXPECT_NEAR(time_reads(device, std::vector<uint64_t>(32)), 100 + 614.4, 0.1);
  EXPECT_NEAR(time_reads(device, std::vector<uint64_t>(33)), 2 * (100 + 614.4), 0.1);
}

TEST_F(SimulatedDeviceTest, AddsLatencyUntilHealed) {
  SimulatedDevice device = make_device(DiskModel::none);
  ASSERT_TRUE(device.inject_faults({.latency = 5ms}));
  EXPECT_NEAR(time_reads(device, {0, 0}), 5000, 0.1);
  ASSERT_TRUE(device.inject_faults({.heal = true}));
  EXPECT_EQ(time_reads(device, {0}), 0);
}

TEST_F(SimulatedDeviceTest, FailsRequestsAtInjectedRate) {
  SimulatedDevice device = make_device(DiskModel::none);
  ASSERT_TRUE(device.inject_faults({.read_error_rate = 0.2, .write_error_rate = 0.7}));
  int read_error_count = 0;
  int write_error_count = 0;
  for (int count = 0; count < 1000; ++count) {
    read_error_count += runtime_.run(device.read(0, Buffer::allocate(kPageSize))) ? 0 : 1;
    write_error_count += runtime_.run(device.write(0, {get_zero_block()})) ? 0 : 1;
  }
  EXPECT_NEAR(read_error_count, 200, 60);
  EXPECT_NEAR(write_error_count, 700, 60);
}

TEST_F(SimulatedDeviceTest, CorruptsReadsAndStoredWritesButNotCallerBuffer) {
  SimulatedDevice device = make_device(DiskModel::none);
  ASSERT_TRUE(device.inject_faults({.corruption_rate = 1}));
  EXPECT_FALSE(reads_zeros(device));
  const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
  ASSERT_TRUE(runtime_.run(device.write(0, {zeros})));
  EXPECT_TRUE(std::ranges::equal(zeros.get_span(), get_zero_block().get_span()));
  ASSERT_TRUE(device.inject_faults({.heal = true}));
  EXPECT_FALSE(reads_zeros(device));
}

TEST_F(SimulatedDeviceTest, RejectsInvalidInjectionAsAWhole) {
  SimulatedDevice device = make_device(DiskModel::none);
  EXPECT_FALSE(device.inject_faults({.fail = true, .read_error_rate = 1.5}));
  EXPECT_FALSE(device.inject_faults({.fail = true, .latency = -1s}));
  EXPECT_FALSE(device.is_dead());
}

TEST_F(SimulatedDeviceTest, DegradeRaisesTelemetryLevelAndHealResetsIt) {
  SimulatedDevice device = make_device(DiskModel::none);
  const auto has_level = [&](uint32_t level) {
    return encode_value(device.get_health_sample()) ==
           encode_value(generate_health_sample(0, level, get_wall_time()));
  };
  for (const uint32_t level : {1, 2}) {
    ASSERT_TRUE(device.inject_faults({.degrade = true}));
    EXPECT_TRUE(has_level(level));
  }
  ASSERT_TRUE(device.inject_faults({.heal = true}));
  EXPECT_TRUE(has_level(0));
}

}  // namespace
}  // namespace evac::simulated_device_test
