#pragma once

#include "simulation/scripted_cluster.h"

namespace evac::simulation {

inline constexpr const char* kClientHost = "client";

/// An open-loop load of whole blocks on a cluster whose servers have several disks and shards.
class ClientStallTest : public ScriptedClusterTest {
 protected:
  static constexpr size_t kServerCount = 12;
  static constexpr uint64_t kBlockCount = 512;

  struct Outcome {
    uint64_t completed_count = 0;
    uint64_t failed_count = 0;
    Duration longest_latency{};
  };

  explicit ClientStallTest(
      const ClusterLayout& layout = {.server_count = kServerCount,
                                     .rack_count = kServerCount,
                                     .disks_per_server = 3,
                                     .shards_per_server = 3,
                                     .maximum_disk_latency = 1ms,
                                     .extent_blocks = kExtentBlocks,
                                     .settings = {.is_rebalancing_enabled = false}})
      : ScriptedClusterTest(layout) {
    fabric.set_conditions({.minimum_latency = 1ms, .maximum_latency = 2ms});
  }

  static Task<Result<std::shared_ptr<Volume>>> open_filled_volume(VolumeClient& client,
                                                                  std::string name) {
    EVAC_CO_TRY(co_await create_volume(client, name, kBlockCount * kBlockSize));
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume(name));
    EVAC_CO_TRY(co_await volume->write(0, Buffer::allocate_zeroed(volume->get_size())));
    co_return volume;
  }

  Task<void> run_request(Volume& volume, bool is_write) {
    // Consecutive blocks, because queued writes to one block would merge.
    const uint64_t offset = request_count_++ * 5 % kBlockCount * kBlockSize;
    return run_request(volume, is_write, offset, kBlockSize);
  }

  Task<void> run_request(Volume& volume, bool is_write, uint64_t offset, size_t size) {
    const TimePoint start_time = get_now();
    const bool is_success = is_write
                                ? (co_await volume.write(offset, block_.slice(0, size))).has_value()
                                : (co_await volume.read(offset, size)).has_value();
    Outcome& outcome = is_write ? writes : reads;
    ++(is_success ? outcome.completed_count : outcome.failed_count);
    outcome.longest_latency = std::max(outcome.longest_latency, get_now() - start_time);
  }

  Task<void> generate_load(Volume& volume, bool is_write, Duration interval) {
    TaskScope requests;
    for (; !is_load_stopped_; co_await sleep_for(interval)) {
      requests.spawn(run_request(volume, is_write));
    }
    co_await requests.join();
  }

  /// Runs `inject_fault` under 100 writes and 200 reads a second, of which none may fail.
  void run_under_load(const std::function<Task<Result<void>>(VolumeClient&)>& inject_fault) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
      TaskScope loads;
      loads.spawn(generate_load(*volume, true, 10ms));
      loads.spawn(generate_load(*volume, false, 5ms));
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await inject_fault(client));
      // Otherwise a request that never ends would not count.
      is_load_stopped_ = true;
      co_await loads.join();
      co_return {};
    });
    EXPECT_EQ(reads.failed_count + writes.failed_count, 0);
    RecordProperty("longest_read_ms", static_cast<int>(reads.longest_latency / 1ms));
    RecordProperty("longest_write_ms", static_cast<int>(writes.longest_latency / 1ms));
  }

  void stop_load() { is_load_stopped_ = true; }

  uint64_t count_changed_extents() const {
    uint64_t changed_count = 0;
    for (const auto& [id, volume] : map.get_volumes()) {
      for (uint32_t index = 0; index < map.get_extent_count(id); ++index) {
        changed_count += map.find_entry({id, index})->epoch != Epoch::first ? 1 : 0;
      }
    }
    return changed_count;
  }

  Outcome reads;
  Outcome writes;

 private:
  Buffer block_ = Buffer::allocate_zeroed(kBlockSize);
  uint64_t request_count_ = 0;
  bool is_load_stopped_ = false;
};

}  // namespace evac::simulation
