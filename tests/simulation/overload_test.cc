// Busy hard disks recover from outages and overloads; see docs/overload.md. All times are virtual.

#include <ranges>

#include "protocol/heartbeat_timing.h"
#include "simulation/scripted_cluster.h"
#include "support/expected_failure.h"

namespace evac::simulation::overload_test {
namespace {

/// An open-loop load of whole blocks, of which 24% are writes, on `nearline` disks.
class OverloadTest : public ScriptedClusterTest {
 protected:
  static constexpr size_t kDisksPerServer = 2;
  static constexpr double kWriteShare = 0.24;
  /// The multiple of the reference load at which the disks are saturated.
  static constexpr double kCapacityFactor = 1.7;

  struct Sample {
    TimePoint start_time;
    TimePoint end_time;
    bool is_write = false;
  };

  struct LoadOptions {
    /// Requests a second. A script can change it.
    double rate = 0;
    double write_share = kWriteShare;
    size_t volume_count = 4;
    uint64_t block_count = 512;
    bool is_shared = false;
  };

  /// The volumes of one client.
  struct Load {
    LoadOptions options;
    std::vector<std::shared_ptr<Volume>> volumes;
    std::vector<Sample> samples;
    size_t failed_count = 0;
  };

  explicit OverloadTest(size_t server_count = 8, uint32_t extent_blocks = 32)
      : ScriptedClusterTest({.server_count = server_count,
                             .rack_count = std::min<size_t>(server_count, 4),
                             .disks_per_server = kDisksPerServer,
                             .disk_size = 1 * kGiB,
                             .disk_model = DiskModel::nearline,
                             .extent_blocks = extent_blocks,
                             .settings = {.is_rebalancing_enabled = false},
                             .keeps_runtime_files = true}),
        reference_rate(27.5 * static_cast<double>(server_count * kDisksPerServer)) {
    script_timeout = 10min;
    fabric.set_conditions({.minimum_latency = 100us, .maximum_latency = 300us});
    database.add_observer([this](const std::vector<KeyValue>&, Revision) {
      for (const auto& [id, record] : map.get_disks()) {
        if (record.is_slow) slow_disks.insert(id);
      }
    });
  }

  void inject_all_disks(const FaultInjection& injection) {
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, injection);
  }

  /// Runs `script` after 5 s of load, and then waits for the requests in progress.
  void run_loads(const std::vector<LoadOptions>& options,
                 const std::function<Task<Result<void>>()>& script) {
    run_client([&](VolumeClient&) -> Task<Result<void>> {
      const ScopeExit close([&] {
        for (Load& load : loads) load.volumes.clear();
        clients_.clear();
      });
      inject_all_disks({.is_timing_suspended = true});
      for (const LoadOptions& element : options) EVAC_CO_TRY(co_await create_load(element));
      inject_all_disks({.is_timing_suspended = false});
      co_await sleep_for(kStartTime);
      TaskScope generators;
      for (Load& load : loads) generators.spawn(generate_load(load));
      co_await sleep_for(5s);
      event_time = get_now();
      EVAC_CO_TRY(co_await script());
      is_stopped_ = true;
      co_await generators.join();
      co_return {};
    });
    for (const Load& load : loads) EXPECT_EQ(load.failed_count, 0);
  }

  /// Returns a quantile of the reads or writes of the first load that have started in a window
  /// after `event_time`.
  int64_t get_latency_ms(bool is_write, double quantile, Duration from, Duration to) const {
    std::vector<Duration> latencies;
    for (const Sample& sample : loads.front().samples) {
      if (sample.is_write == is_write && sample.start_time >= event_time + from &&
          sample.start_time < event_time + to) {
        latencies.push_back(sample.end_time - sample.start_time);
      }
    }
    EVAC_CHECK(!latencies.empty());
    std::ranges::sort(latencies);
    const auto position = static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1));
    return latencies[position] / 1ms;
  }

  int64_t get_longest_latency_ms() const {
    return std::max(get_latency_ms(false, 1, 0s, 1h), get_latency_ms(true, 1, 0s, 1h));
  }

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
    const auto response = co_await clients_.front().get_controllers().call(ListDisksRequest{});
    uint64_t count = 0;
    for (const DiskSummary& disk : response.value().disks) count += disk.client_request_count;
    co_return count;
  }

  const double reference_rate;
  std::deque<Load> loads;
  TimePoint event_time;
  /// Those that the map has ever recorded as slow.
  std::set<DiskId> slow_disks;

 private:
  Task<Result<void>> create_load(LoadOptions options) {
    VolumeClient& client = clients_.emplace_back(
        *client_network,
        VolumeClientOptions{.controllers = cluster.get_controller_addresses(), .io_timeout = 5min});
    Load& load = loads.emplace_back(options);
    while (load.volumes.size() < options.volume_count) {
      const std::string name = fmt::format("volume-{}-{}", loads.size(), load.volumes.size());
      EVAC_CO_TRY(co_await client.get_controllers().call(
          CreateVolumeRequest{.name = name,
                              .size_bytes = options.block_count * kBlockSize,
                              .is_shared = options.is_shared}));
      load.volumes.push_back(EVAC_CO_TRY(co_await client.open_volume(name)));
      for (uint64_t index = 0; index < options.block_count; ++index) {
        EVAC_CO_TRY(co_await load.volumes.back()->write(index * kBlockSize, block_));
      }
    }
    co_return {};
  }

  Task<void> run_request(Load& load) {
    Volume& volume = *load.volumes[get_random().draw_below(load.volumes.size())];
    const uint64_t offset = get_random().draw_below(load.options.block_count) * kBlockSize;
    Sample sample{.start_time = get_now(),
                  .is_write = get_random().draw_bool(load.options.write_share)};
    const bool is_success = sample.is_write
                                ? (co_await volume.write(offset, block_)).has_value()
                                : (co_await volume.read(offset, kBlockSize)).has_value();
    sample.end_time = get_now();
    load.samples.push_back(sample);
    load.failed_count += is_success ? 0 : 1;
  }

  Task<void> generate_load(Load& load) {
    TaskScope requests;
    while (!is_stopped_) {
      const double rate = load.options.rate;
      if (rate > 0) requests.spawn(run_request(load));
      co_await sleep_for(rate > 0 ? from_seconds(2 * get_random().draw_fraction() / rate) : 10ms);
    }
    co_await requests.join();
  }

  Buffer block_ = make_block(1);
  std::deque<VolumeClient> clients_;
  bool is_stopped_ = false;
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
  expect_recovery(27s);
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
