// Busy hard disks recover from outages and overloads; see docs/design/overload.md. All times are
// virtual.

#include <ranges>

#include "protocol/heartbeat_timing.h"
#include "simulation/loaded_cluster.h"
#include "support/expected_failure.h"

namespace evac::simulation::overload_test {
namespace {

class OverloadTest : public LoadedClusterTest {
 protected:
  static constexpr size_t kDisksPerServer = 2;
  /// The multiple of the reference load at which the disks are saturated.
  static constexpr double kCapacityFactor = 1.7;

  explicit OverloadTest(size_t server_count = 8, uint32_t extent_blocks = 32)
      : LoadedClusterTest({.server_count = server_count,
                           .rack_count = std::min<size_t>(server_count, 4),
                           .disks_per_server = kDisksPerServer,
                           .disk_size = 1 * kGiB,
                           .disk_model = DiskModel::nearline,
                           .extent_blocks = extent_blocks,
                           .settings = {.is_rebalancing_enabled = false},
                           .keeps_runtime_files = true}) {}
  explicit OverloadTest(const ClusterLayout& layout) : LoadedClusterTest(layout) {}

  /// Expects that no backlog is left for the requests that start from `time` on.
  void expect_recovery(Duration time) const {
    EXPECT_LT(get_latency_ms(false, 0.99, time, 1h), 500);
    EXPECT_LT(get_latency_ms(true, 0.99, time, 1h), 1000);
  }

  /// Returns the rate of the requests that have ended in a window after `event_time`, as a multiple
  /// of the capacity. A write counts for each of its replicas.
  double get_utilization(Duration from, Duration to) const {
    double count = 0;
    for (const Load& load : loads) {
      for (const Sample& sample : load.samples) {
        if (sample.end_time < event_time + from || sample.end_time >= event_time + to) continue;
        count += sample.is_write ? kReplicaCount : 1;
      }
    }
    const double capacity = kCapacityFactor * reference_rate * (1 + 2 * kWriteShare);
    return count / to_seconds(to - from) / capacity;
  }

  /// Returns the reads and writes that the disks have executed, as of their last heartbeats.
  Task<uint64_t> count_disk_requests() {
    co_await sleep_for(2 * kHeartbeatInterval);
    const auto response = co_await get_controllers().call(ListDisksRequest{});
    uint64_t count = 0;
    for (const DiskSummary& disk : response.value().disks) count += disk.client_request_count;
    co_return count;
  }
};

TEST_F(OverloadTest, BriefPauseOfAllDisksMarksNoneAsSlow) {
  run_loads({{.rate = 1.45 * reference_rate}}, [&]() -> Task<Result<void>> {
    inject_all_disks({.hang = Hang{700ms}});
    co_await sleep_for(14s);
    co_return {};
  });
  EXPECT_EQ(slow_disks.size(), 0);
  EXPECT_LT(get_longest_latency_ms(), 2000);
  expect_recovery(11s);
}

TEST_F(OverloadTest, PausesAtAnyPhaseOfTheControllersTickMarkNoneAsSlow) {
  run_loads({{.rate = reference_rate}}, [&]() -> Task<Result<void>> {
    // Among fast disks, the very first report of a pause exceeds the threshold.
    inject_all_disks({.is_timing_suspended = true});
    co_await sleep_for(1s);
    inject_all_disks({.hang = Hang{500ms, 2020ms}});
    co_await sleep_for(10s);
    co_return {};
  });
  EXPECT_EQ(slow_disks.size(), 0);
}

TEST_F(OverloadTest, StallOfAllDisksMarksNoneAsSlow) {
  run_loads({{.rate = reference_rate}}, [&]() -> Task<Result<void>> {
    inject_all_disks({.hang = Hang{4s}});
    co_await sleep_for(19s);
    co_return {};
  });
  EXPECT_EQ(slow_disks.size(), 0);
  expect_recovery(16s);
}

TEST_F(OverloadTest, RollingRestartLeavesNoBacklog) {
  run_loads({{.rate = 1.3 * reference_rate}}, [&]() -> Task<Result<void>> {
    for (Machine& server : cluster.get_servers() | std::views::take(2)) {
      server.stop_process(StopKind::kill);
      co_await sleep_for(3s);
      server.start_process();
      co_await sleep_for(6s);
    }
    co_await sleep_for(3s);
    co_return {};
  });
  EXPECT_LT(get_longest_latency_ms(), 2000);
  expect_recovery(18s);
}

TEST_F(OverloadTest, WritesToOneSharedBlockLeaveNoBacklog) {
  const LoadOptions hot_block{
      .rate = 600, .write_share = 0.9, .volume_count = 1, .block_count = 1, .is_shared = true};
  run_loads({hot_block}, [&]() -> Task<Result<void>> {
    inject_all_disks({.hang = Hang{700ms}});
    co_await sleep_for(5s);
    co_return {};
  });
  EXPECT_LT(get_longest_latency_ms(), 2000);
  expect_recovery(2s);
}

TEST_F(OverloadTest, TenfoldLoadKeepsTheThroughputAndTheReadsOfLightVolumes) {
  run_loads({{.rate = 0.2 * reference_rate}, {}}, [&]() -> Task<Result<void>> {
    loads[1].options.rate = 10 * kCapacityFactor * reference_rate;
    co_await sleep_for(1s);
    loads[1].options.rate = 0;
    co_await sleep_for(5s);
    co_return {};
  });
  EXPECT_GT(get_utilization(1s, 6s), 0.9);
  EXPECT_LT(get_latency_ms(false, 0.9, 1s, 6s), 3 * get_latency_ms(false, 0.9, -5s, 0s));
  EXPECT_LT(get_latency_ms(true, 0.9, 1s, 6s), 500);
  EXPECT_KNOWN_FAILURE(
      EXPECT_LT(get_latency_ms(true, 0.9, 1s, 6s), 3 * get_latency_ms(true, 0.9, -5s, 0s)));
}

class LoggedOverloadTest : public OverloadTest {
 protected:
  LoggedOverloadTest()
      : OverloadTest({.server_count = 4,
                      .rack_count = 4,
                      .disks_per_server = 6,
                      .disk_size = 16 * kGiB,
                      .disk_model = DiskModel::nearline,
                      .extent_blocks = 8,
                      .settings = {.is_rebalancing_enabled = false},
                      .keeps_runtime_files = true,
                      .write_log = WriteLogOptions{}}) {}

  LoadOptions make_load(double factor) const {
    return {.rate = factor * reference_rate, .volume_count = 8};
  }
};

TEST_F(LoggedOverloadTest, KilledServerDelaysNoRequestByASecond) {
  run_loads({make_load(1.5)}, [&]() -> Task<Result<void>> {
    cluster.get_servers()[0].stop_process(StopKind::kill);
    co_await sleep_for(4s);
    cluster.get_servers()[0].start_process();
    co_await sleep_for(6s);
    co_return {};
  });
  EXPECT_LT(get_longest_latency_ms(), 1000);
}

TEST_F(LoggedOverloadTest, BriefPauseOfAllDisksAboveTheCapacityOfDirectWritesLeavesNoBacklog) {
  run_loads({make_load(2.2)}, [&]() -> Task<Result<void>> {
    inject_all_disks({.hang = Hang{700ms}});
    co_await sleep_for(12s);
    co_return {};
  });
  EXPECT_EQ(slow_disks.size(), 0);
  EXPECT_LT(get_longest_latency_ms(), 5000);
  expect_recovery(8s);
}

class LargeExtentOverloadTest : public OverloadTest {
 protected:
  LargeExtentOverloadTest() : OverloadTest(8, 256) {}
};

TEST_F(LargeExtentOverloadTest, ReadsDoNotAwaitTheCatchUpOfARestartBesideADeadServer) {
  run_loads({{.rate = 0.8 * reference_rate, .block_count = 1024}}, [&]() -> Task<Result<void>> {
    cluster.get_servers()[0].stop_process(StopKind::power_loss);
    co_await sleep_for(2s);
    cluster.get_servers()[1].stop_process(StopKind::kill);
    co_await sleep_for(10s);
    cluster.get_servers()[1].start_process();
    co_await sleep_for(18s);
    co_return {};
  });
  EXPECT_LT(get_latency_ms(false, 0.99, 12s, 20s), 3000);
  expect_recovery(21s);
}

class SmallOverloadTest : public OverloadTest {
 protected:
  SmallOverloadTest() : OverloadTest(kReplicaCount) {}
};

TEST_F(SmallOverloadTest, RetriesAfterRefusalsOfFullQueuesWasteLittleWork) {
  const std::vector options(24,
                            LoadOptions{.write_share = 0.5, .volume_count = 1, .block_count = 192});
  uint64_t request_count = 0;
  run_loads(options, [&]() -> Task<Result<void>> {
    const uint64_t first_count = co_await count_disk_requests();
    for (Load& load : loads) load.options.rate = 1000;
    co_await sleep_for(200ms);
    for (Load& load : loads) load.options.rate = 0;
    while (get_utilization(get_now() - event_time - 5s, get_now() - event_time) > 0 ||
           get_now() < event_time + 5s) {
      co_await sleep_for(1s);
    }
    request_count = co_await count_disk_requests() - first_count;
    co_return {};
  });
  uint64_t needed_count = 0;
  for (const Load& load : loads) {
    for (const Sample& sample : load.samples) needed_count += sample.is_write ? kReplicaCount : 1;
  }
  EXPECT_LT(request_count, needed_count * 11 / 10);
}

class AbandonedReadTest : public SmallOverloadTest, public testing::WithParamInterface<bool> {};

TEST_P(AbandonedReadTest, LeavesTheQueueOfItsDisk) {
  static constexpr uint64_t kReadCount = 64;
  const bool closes_connections = GetParam();
  run_loads({{.volume_count = 1, .block_count = kReadCount}}, [&]() -> Task<Result<void>> {
    const std::unique_ptr<Network> network = fabric.create_network("reader");
    std::optional<VolumeClient> client(std::in_place, *network,
                                       VolumeClientOptions{cluster.get_controller_addresses()});
    auto volume = EVAC_CO_TRY(co_await client->open_volume("volume-1-0", {.is_read_only = true}));
    // The client learns the kind of the disks.
    for (uint64_t index = 0; index < kReadCount; ++index)
      EVAC_CO_TRY(co_await volume->read(index * kBlockSize, kBlockSize));
    const uint64_t first_count = co_await count_disk_requests();
    inject_all_disks({.hang = Hang{500ms}});
    const auto read_block = [&](size_t index) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await volume->read(index * kBlockSize, kBlockSize));
      co_return {};
    };
    EXPECT_FALSE(
        co_await run_with_timeout(200ms, run_concurrently(kReadCount, kReadCount, read_block)));
    if (closes_connections) {
      volume.reset();
      client.reset();
    }
    co_await sleep_for(3s);
    // Each disk has started one read.
    EXPECT_LE(co_await count_disk_requests() - first_count, kReplicaCount * kDisksPerServer);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Disconnection, AbandonedReadTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::overload_test
