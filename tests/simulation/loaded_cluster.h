#pragma once

#include <ranges>

#include "simulation/scripted_cluster.h"

namespace evac::simulation {

/// An open-loop load of whole blocks, of which 24% are writes.
class LoadedClusterTest : public ScriptedClusterTest {
 protected:
  static constexpr double kWriteShare = 0.24;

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

  explicit LoadedClusterTest(const ClusterLayout& layout)
      : ScriptedClusterTest(layout),
        reference_rate(27.5 * static_cast<double>(layout.server_count * layout.disks_per_server)) {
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

  ControllerClient& get_controllers() { return clients_.front().get_controllers(); }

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

}  // namespace evac::simulation
