// Drains leave clients their latency; see docs/design/io-scheduling.md. All times are
// virtual.

#include "simulation/loaded_cluster.h"
#include "support/expected_failure.h"

namespace evac::simulation::background_latency_test {
namespace {

class BackgroundLatencyTest : public LoadedClusterTest {
 protected:
  BackgroundLatencyTest(size_t server_count, uint64_t disk_size, DiskModel model,
                        uint32_t extent_blocks)
      : LoadedClusterTest({.server_count = server_count,
                           .rack_count = 4,
                           .disks_per_server = 3,
                           .disk_size = disk_size,
                           .disk_model = model,
                           .extent_blocks = extent_blocks,
                           .settings = {.is_rebalancing_enabled = false},
                           .keeps_runtime_files = true,
                           .write_log = WriteLogOptions{}}) {}

  /// Drains one disk in `stride`.
  Task<Result<void>> start_drain(uint32_t stride = 5) {
    for (const DiskId id : std::views::keys(map.get_disks())) {
      if (std::to_underlying(id) % stride == 1) drained_disks_.push_back(id);
    }
    EVAC_CO_TRY(
        co_await get_controllers().call(ChangeDisksRequest{DiskAction::drain, drained_disks_}));
    co_return {};
  }

  size_t count_undrained_copies() const {
    size_t count = 0;
    for (const DiskId id : drained_disks_) count += map.get_disk_extents(id).size();
    return count;
  }

 private:
  std::vector<DiskId> drained_disks_;
};

class SlowDiskDrainTest : public BackgroundLatencyTest {
 protected:
  SlowDiskDrainTest() : BackgroundLatencyTest(8, 192 * kMiB, DiskModel::hdd, 16) {}
};

TEST_F(SlowDiskDrainTest, DrainOverloadsNoDisk) {
  run_loads({{.rate = 150, .volume_count = 1, .block_count = 2048}}, [&]() -> Task<Result<void>> {
    inject_all_disks({.latency = 40ms});
    co_await sleep_for(30s);
    EVAC_CO_TRY(co_await start_drain());
    const size_t copy_count = count_undrained_copies();
    co_await sleep_for(20s);
    EXPECT_LT(count_undrained_copies(), copy_count / 2);
    co_return {};
  });
  EXPECT_LT(get_latency_ms(false, 0.99, 10s, 30s), 130);
  EXPECT_LT(get_latency_ms(true, 0.99, 10s, 30s), 300);
  EXPECT_LT(get_latency_ms(false, 0.99, 30s, 50s), 1.25 * get_latency_ms(false, 0.99, 10s, 30s));
  EXPECT_LT(get_latency_ms(true, 0.99, 30s, 50s), 1500);
  EXPECT_KNOWN_FAILURE(
      EXPECT_LT(get_latency_ms(true, 0.99, 30s, 50s), 1.25 * get_latency_ms(true, 0.99, 10s, 30s)));
}

class LargeSlowDiskDrainTest : public BackgroundLatencyTest {
 protected:
  LargeSlowDiskDrainTest() : BackgroundLatencyTest(8, 4 * kGiB, DiskModel::hdd, 128) {}
};

TEST_F(LargeSlowDiskDrainTest, DrainKeepsTheLatencyRatio) {
  run_loads({{.rate = 150, .volume_count = 1, .block_count = 16384}}, [&]() -> Task<Result<void>> {
    inject_all_disks({.latency = 40ms});
    co_await sleep_for(130s);
    EVAC_CO_TRY(co_await start_drain(8));
    const size_t copy_count = count_undrained_copies();
    co_await sleep_for(30s);
    EXPECT_LT(count_undrained_copies(), copy_count / 4);
    co_return {};
  });
  for (const bool is_write : {false, true}) {
    EXPECT_LT(get_latency_ms(is_write, 0.99, 130s, 160s),
              1.25 * get_latency_ms(is_write, 0.99, 10s, 130s))
        << is_write;
  }
}

/// A drain of 5 of 24 slow disks.
class FiveSlowDisksRun : public BackgroundLatencyTest {
 public:
  FiveSlowDisksRun() : BackgroundLatencyTest(8, 4 * kGiB, DiskModel::hdd, 16) {}

  void run_drain(Duration start_delay) {
    run_loads({{.rate = 150, .volume_count = 1, .block_count = 4096}}, [&]() -> Task<Result<void>> {
      inject_all_disks({.latency = 40ms});
      co_await sleep_for(130s + start_delay);
      EVAC_CO_TRY(co_await start_drain());
      const size_t copy_count = count_undrained_copies();
      co_await sleep_for(40s);
      EXPECT_LT(count_undrained_copies(), copy_count / 4);
      co_return {};
    });
  }

  double get_p99_ratio(bool is_write) const {
    return static_cast<double>(get_latency_ms(is_write, 0.99, 130s, 170s)) /
           static_cast<double>(get_latency_ms(is_write, 0.99, 10s, 130s));
  }

 private:
  void TestBody() override {}
};

TEST(FiveSlowDisksDrainTest, DrainKeepsTheLatencyRatio) {
  // The write p99 of one run is about 230 ms, or rarely 290.
  double write_ratio_sum = 0;
  for (const Duration start_delay : {0ms, 1ms}) {
    FiveSlowDisksRun run;
    run.run_drain(start_delay);
    EXPECT_LT(run.get_p99_ratio(false), 1.25);
    write_ratio_sum += run.get_p99_ratio(true);
  }
  EXPECT_LT(write_ratio_sum / 2, 1.25);
}

class LargeExtentLatencyTest : public BackgroundLatencyTest {
 protected:
  LargeExtentLatencyTest() : BackgroundLatencyTest(6, 16 * kGiB, DiskModel::nearline, 2048) {}
};

TEST_F(LargeExtentLatencyTest, DrainStartsItsMovesGradually) {
  run_loads({{.volume_count = 1, .block_count = 1}}, [&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await get_controllers().call(
        CreateVolumeRequest{.name = "thin", .size_bytes = 32 * kGiB}));
    size_t highest_count = 0;
    EVAC_CO_TRY(co_await start_drain());
    for (const TimePoint end_time = get_now() + 1s; get_now() < end_time;
         co_await sleep_for(100us)) {
      highest_count = std::max(highest_count, map.get_moving_extents().size());
    }
    EXPECT_GE(highest_count, 9);
    EXPECT_LE(highest_count, 14);
    while (count_undrained_copies() > 0) co_await sleep_for(100ms);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::background_latency_test
