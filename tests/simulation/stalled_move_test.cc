// Moves beside a pause, sparse extents or saturated disks, and the work that waits for them.

#include "protocol/snapshot_messages.h"
#include "simulation/loaded_cluster.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::stalled_move_test {
namespace {

/// Leaves "volume" with an owner that cannot take part in a snapshot.
Task<void> write_and_crash(Simulator& simulator, NetworkFabric& fabric, SimulatedCluster& cluster,
                           uint64_t block_count) {
  bool has_written = false;
  Machine writer_host(simulator, fabric, "writer", [&](Network& network) -> Task<void> {
    VolumeClient writer(network, {.controllers = cluster.get_controller_addresses()});
    const auto volume = (co_await writer.open_volume("volume")).value();
    for (uint64_t index = 0; index < block_count; ++index) {
      EXPECT_TRUE(co_await volume->write(index * kBlockSize, make_block(1)));
    }
    has_written = true;
    co_await sleep_for(1h);
  });
  while (!has_written) co_await sleep_for(100ms);
  writer_host.stop_process(StopKind::power_loss);
}

class PausedMoveTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 16384;

  explicit PausedMoveTest(size_t server_count = 4)
      : ScriptedExtentTest({.server_count = server_count, .extent_blocks = kBlockCount}) {}

  Task<void> crash_writer() { return write_and_crash(simulator, fabric, cluster, 1); }

  static Task<Result<CreateSnapshotRequest::Response>> create_snapshot(VolumeClient& client) {
    return client.get_controllers().call(
        CreateSnapshotRequest{"volume", "snapshot", get_random().draw_uuid()}, 1min);
  }
};

TEST_F(PausedMoveTest, IsCancelledForTheSnapshotOfADeadWriter) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await open_transition(client));
    co_await crash_writer();
    EXPECT_TRUE(map.find_entry(extent)->is_moving());
    EVAC_CO_TRY(co_await create_snapshot(client));
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(PausedMoveTest, OfflineFlaggedMemberIsReplacedForTheSnapshotOfADeadWriter) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await open_transition(client));
    co_await crash_writer();
    get_server(entry.current[0]).stop_process(StopKind::power_loss);
    EVAC_CO_TRY(co_await create_snapshot(client));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(PausedMoveTest, IsCancelledOnceTrimsWaitForAFloor) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = uint64_t{kBlockCount} * kBlockSize,
                                      .is_shared = true,
                                      .stripe_width = 1};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    EVAC_CO_TRY(co_await open_transition(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; map.find_entry(extent)->fence.version == Version{}; index += 2) {
      const TimePoint start_time = get_now();
      EVAC_CO_TRY(co_await volume->write_zeroes(index * kBlockSize, kBlockSize));
      if (get_now() > start_time + 5s) {
        co_return make_error(ErrorCode::timeout, "the trim of block={} has stalled", index);
      }
    }
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    co_return {};
  });
}

class DisjointPausedMoveTest : public PausedMoveTest {
 protected:
  DisjointPausedMoveTest() : PausedMoveTest(9) {}
};

TEST_F(DisjointPausedMoveTest, IsCancelledOnceTrimsOfAnotherExtentWaitForAFloor) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kExtentSize = uint64_t{kBlockCount} * kBlockSize;
    const CreateVolumeRequest request{
        .name = "volume", .size_bytes = 64 * kExtentSize, .stripe_width = 1};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    EVAC_CO_TRY(co_await open_transition(client));
    co_await crash_writer();
    ExtentId other = extent;
    const auto is_member = [&](DiskId disk) { return map.find_entry(extent)->has_member(disk); };
    while (std::ranges::any_of(map.find_entry(other)->get_members(), is_member)) ++other.index;
    const auto volume =
        EVAC_CO_TRY(co_await client.open_volume("volume", {.client = {.host = "writer"}}));
    for (uint64_t index = 0; index < kBlockCount && map.find_entry(extent)->is_moving(); ++index) {
      const uint64_t offset = other.index * kExtentSize + index * kBlockSize;
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
      EVAC_CO_TRY(co_await volume->write_zeroes(offset, kBlockSize));
    }
    EXPECT_FALSE(map.find_entry(extent)->is_moving());
    EXPECT_GT(map.find_entry(extent)->epoch, entry.epoch);
    co_return {};
  });
}

class ChangingWriterTest : public ScriptedClusterTest {
 protected:
  static constexpr uint64_t kBlockCount = 256;

  ChangingWriterTest() : ScriptedClusterTest({.keeps_runtime_files = true}) {}
};

TEST_F(ChangingWriterTest, SnapshotEndsInTheFirstIntervalWithAllServers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeRecord record =
        EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize));
    const OpenOptions options{.client = {.host = "writer"}, .token = make_session_token(record)};
    Machine writer_host(simulator, fabric, "writer", [&](Network& network) -> Task<void> {
      VolumeClient writer(network, {.controllers = cluster.get_controller_addresses()});
      const auto volume = (co_await writer.open_volume("volume", options)).value();
      for (;; co_await sleep_for(100ms)) {
        std::ignore = co_await volume->write(0, make_block(1));
      }
    });
    const auto restart_writer = [&]() -> Task<void> {
      while (true) {
        co_await sleep_for(2s);
        writer_host.stop_process(StopKind::kill);
        writer_host.start_process();
      }
    };
    TaskScope restarts;
    restarts.spawn(restart_writer());
    // Within the grace period, the failed sweeps reach their longest retry delay.
    Machine& server = get_server(map.find_entry({record.id, 1})->current[0]);
    server.stop_process(StopKind::kill);
    co_await sleep_for(19s);
    server.start_process();
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateSnapshotRequest{"volume", "snapshot", get_random().draw_uuid()}, 1min));
    EXPECT_LT((get_now() - start_time) / 1ms, 4000);
    co_return {};
  });
}

/// Three of six servers run at first.
class MakingRoomTest : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kBlocksPerExtent = 64;
  static constexpr uint64_t kFilledBytes = 112 * kMiB;

  MakingRoomTest()
      : ScriptedClusterTest({.server_count = 6,
                             .rack_count = 3,
                             .disk_size = 128 * kMiB,
                             .extent_blocks = kBlocksPerExtent}) {
    for (Machine& server : cluster.get_servers() | std::views::drop(kReplicaCount)) {
      server.stop_process(StopKind::kill);
    }
  }

  /// Fills the three running disks, adds three empty ones, and waits until none is overfull.
  Task<Result<void>> check_relief(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_volume(client, "volume", kFilledBytes));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kFilledBytes; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    co_await sleep_for(kStartTime);
    const auto get_highest_usage = [&]() -> Task<uint64_t> {
      const auto response = co_await client.get_controllers().call(ListDisksRequest{});
      uint64_t used_bytes = 0;
      for (const DiskSummary& disk : response.value().disks) {
        used_bytes = std::max(used_bytes, disk.used_bytes);
      }
      co_return used_bytes;
    };
    EXPECT_GE(co_await get_highest_usage(), kFilledBytes);
    for (Machine& server : cluster.get_servers() | std::views::drop(kReplicaCount)) {
      server.start_process();
    }
    co_await sleep_for(10s);
    EXPECT_LE(co_await get_highest_usage(), 105 * kMiB);
    co_return {};
  }
};

TEST_F(MakingRoomTest, ContinuesInAPause) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    co_return co_await check_relief(client);
  });
}

TEST_F(MakingRoomTest, SkipsTheExtentsOfAnUnwrittenVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "unwritten", 8 * kGiB));
    co_return co_await check_relief(client);
  });
}

class SaturatedClusterTest : public LoadedClusterTest {
 protected:
  SaturatedClusterTest()
      : LoadedClusterTest({.server_count = 5,
                           .rack_count = 5,
                           .disk_size = 4 * kGiB,
                           .disk_model = DiskModel::nearline,
                           .extent_blocks = 64,
                           .settings = {.is_rebalancing_enabled = false},
                           .write_log = WriteLogOptions{}}) {}
};

TEST_F(SaturatedClusterTest, SecondCopyIsVerifiedBeforeClientsAfterAPowerLossInADrain) {
  run_loads({{.rate = 2 * reference_rate, .block_count = 1024}}, [&]() -> Task<Result<void>> {
    EVAC_CO_TRY(
        co_await get_controllers().call(ChangeDisksRequest{DiskAction::drain, {DiskId{1}}}));
    co_await sleep_for(3s);
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    co_await sleep_for(1s);
    for (Machine& server : cluster.get_servers()) {
      if (&server != &get_server(DiskId{2})) server.start_process();
    }
    const TimePoint start_time = get_now();
    do {
      co_await sleep_for(2s);
    } while (EVAC_CO_TRY(co_await get_controllers().call(GetStatusRequest{})).min_copies < 2);
    EXPECT_LT((get_now() - start_time) / 1s, 10);
    co_return {};
  });
}

TEST_F(SaturatedClusterTest, DrainStopsYieldingOnceASnapshotWaitsForIt) {
  constexpr uint32_t kBlockCount = 1024;
  run_loads({{.volume_count = 16, .block_count = 256}}, [&]() -> Task<Result<void>> {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = kBlockCount * kBlockSize,
                                      .stripe_width = 1,
                                      .extent_blocks = kBlockCount};
    const ExtentId extent{EVAC_CO_TRY(co_await get_controllers().call(request)).id, 0};
    co_await write_and_crash(simulator, fabric, cluster, kBlockCount);
    EVAC_CO_TRY(co_await get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {map.find_entry(extent)->current[0]}}));
    while (!map.find_entry(extent)->is_moving()) co_await sleep_for(10ms);
    loads.front().options.rate = 3 * reference_rate;
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await get_controllers().call(
        CreateSnapshotRequest{
            "volume", "snapshot", get_random().draw_uuid(), {.writer_timeout = 1s}},
        1min));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::stalled_move_test
