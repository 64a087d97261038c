// What waiting extents and returning servers cost the other requests, on hard disks.

#include "simulation/scripted_cluster.h"

namespace evac::simulation::witness_outage_test {
namespace {

class OutageLatencyTest : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kBlocksPerExtent = 256;
  static constexpr uint32_t kExtentCount = 8;
  static constexpr uint64_t kBlockCount = uint64_t{kBlocksPerExtent} * kExtentCount;
  /// 25 reads a second for each disk.
  static constexpr Duration kReadInterval = 10ms;

  OutageLatencyTest()
      : ScriptedClusterTest({.server_count = 4,
                             .rack_count = 4,
                             .disk_size = 256 * kMiB,
                             .disk_model = DiskModel::hdd,
                             .extent_blocks = kBlocksPerExtent,
                             .settings = {.is_rebalancing_enabled = false}}) {
    script_timeout = 10min;
  }

  Task<Result<std::shared_ptr<Volume>>> open_filled_volume(VolumeClient& client) {
    volume_id = EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id;
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, Buffer::allocate_zeroed(volume->get_size())));
    co_await sleep_for(kStartTime);
    co_return volume;
  }

  /// Reads scattered blocks open-loop for `duration`, and returns the p99 of those of the extents
  /// for which `is_measured` holds. It abandons the other reads.
  Task<Duration> measure_reads(Volume& volume, Duration duration,
                               std::function<bool(const ExtentEntry&)> is_measured) {
    std::vector<Duration> latencies;
    const auto read_block = [&](uint64_t block_number, bool is_recorded) -> Task<void> {
      const TimePoint start_time = get_now();
      const bool is_success =
          (co_await volume.read(block_number * kBlockSize, kBlockSize)).has_value();
      if (!is_recorded) co_return;
      EXPECT_TRUE(is_success);
      latencies.push_back(get_now() - start_time);
    };
    TaskScope measured_reads;
    TaskScope other_reads;
    for (int64_t count = 0; count < duration / kReadInterval; ++count) {
      const uint64_t block_number = count * 331 % kBlockCount;
      const ExtentId extent{volume_id, static_cast<uint32_t>(block_number / kBlocksPerExtent)};
      const bool is_recorded = is_measured(*map.find_entry(extent));
      (is_recorded ? measured_reads : other_reads).spawn(read_block(block_number, is_recorded));
      co_await sleep_for(kReadInterval);
    }
    co_await measured_reads.join();
    EVAC_CHECK(!latencies.empty());
    std::ranges::sort(latencies);
    co_return latencies[latencies.size() * 99 / 100];
  }

  static bool is_any_entry(const ExtentEntry&) { return true; }

  VolumeId volume_id = VolumeId::none;
};

TEST_F(OutageLatencyTest, WaitingReadsDoNotDelayTheOtherExtentsOfTheirVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    const ReplicaSet members = map.find_entry({volume_id, 0})->current;
    get_server(members[0]).stop_process(StopKind::power_loss);
    co_await sleep_for(kStartTime);
    const Duration baseline = co_await measure_reads(*volume, 10s, is_any_entry);
    get_server(members[1]).stop_process(StopKind::power_loss);
    co_await sleep_for(kStartTime);
    const Duration latency = co_await measure_reads(*volume, 20s, [&](const ExtentEntry& entry) {
      return !entry.has_member(members[0]) || !entry.has_member(members[1]);
    });
    EXPECT_LT(latency, 2 * baseline);
    co_return {};
  });
}

TEST_F(OutageLatencyTest, ReturningServerCatchesUpWithoutPreemptingReads) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    DiskSlot& slot = cluster.get_slots().front();
    Machine& server = cluster.get_servers()[slot.server_index];
    const MemoryDisk old_image = *slot.image;
    EVAC_CO_TRY(co_await volume->write(0, Buffer::allocate_zeroed(volume->get_size())));
    const auto write_blocks = [&]() -> Task<void> {
      for (uint64_t count = 0;; ++count) {
        EXPECT_TRUE(co_await volume->write(count * 331 % kBlockCount * kBlockSize, make_block(1)));
      }
    };
    TaskScope writes;
    writes.spawn(write_blocks());
    const Duration baseline = co_await measure_reads(*volume, 3s, is_any_entry);
    writes.cancel_all();
    server.stop_process(StopKind::kill);
    *slot.image = old_image;
    server.start_process();
    co_await sleep_for(1s);
    writes.spawn(write_blocks());
    EXPECT_LT(co_await measure_reads(*volume, 3s, is_any_entry), 2 * baseline);
    while (EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{})).min_copies <
           kReplicaCount) {
      co_await sleep_for(1s);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::witness_outage_test
