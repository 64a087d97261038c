// Repairs of an extent whose three members are dead, hung, slow or unwritable.

#include "protocol/copy_messages.h"
#include "server/replica/disk_monitor.h"
#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::last_source_test {
namespace {

const FaultInjection kDeath{.fail = true};
const FaultInjection kHang{.hang = Hang{}};
const FaultInjection kLowLatency{.latency = 100ms};
const FaultInjection kHighLatency{.latency = 500ms};
const FaultInjection kWriteErrors{.write_error_rate = 1};

class LastSourceTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 512;
  static constexpr uint64_t kSize = uint64_t{kBlockCount} * kBlockSize;
  static constexpr int kQueueDepth = 16;

  LastSourceTest()
      : ScriptedExtentTest({.disk_size = 128 * kMiB,
                            .disk_model = DiskModel::nearline,
                            .extent_blocks = kBlockCount}) {
    script_timeout = 5min;
  }

  Task<Result<std::shared_ptr<Volume>>> create_filled_extent(VolumeClient& client) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kSize)).id, 0};
    std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, data));
    }
    entry = *map.find_entry(extent);
    co_return volume;
  }

  Task<Result<void>> drain_members(VolumeClient& client,
                                   std::array<FaultInjection, kReplicaCount> faults) {
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      cluster.inject_faults(get_slot(entry.current[index]), faults[index]);
    }
    co_return {};
  }

  /// Returns the seconds until the extent has left all of its first members.
  Task<int64_t> wait_for_move() {
    const TimePoint start_time = get_now();
    for (const DiskId disk : entry.current) co_await wait_until_replaced(disk);
    co_return (get_now() - start_time) / 1s;
  }

  Task<void> rewrite_blocks(Volume& volume) {
    for (;; co_await sleep_for(1s)) {
      std::ignore = co_await volume.write(get_random().draw_below(kBlockCount) * kBlockSize, data);
    }
  }

  const Buffer data = make_block(1);
};

TEST_F(LastSourceTest, SourceAtItsRequestLimitStagesABatch) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const DiskId source = entry.current[0];
    cluster.inject_faults(get_slot(source), {.latency = 2s});
    const auto read_source = [&] -> Task<void> {
      std::ignore = co_await read_replica(client, source);
    };
    TaskScope load;
    for (size_t count = 0; count < DiskMonitor::kMaximumRequests; ++count) {
      load.spawn(read_source());
    }
    co_await sleep_for(100ms);
    const auto refused = co_await read_replica(client, source);
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::overloaded);
    const FetchBlocksRequest fetch{.indices = {1}, .priority = IoPriority::critical, .batch_id = 1};
    EXPECT_EQ(
        EVAC_CO_TRY(co_await call_replica(client, source, Generation::none, fetch)).blocks.size(),
        1);
    co_return {};
  });
}

TEST_F(LastSourceTest, RepairWaitsForTheTableOfTheOnlyReadableMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_filled_extent(client));
    const DiskId source = entry.current[2];
    const Block stored = EVAC_CO_TRY(co_await read_replica(client, source)).block;
    // Each table of `source` waits for one of these writes.
    const auto rewrite_source = [&] -> Task<void> {
      for (;; co_await sleep_for(1ms)) {
        std::ignore = co_await call_replica(client, source, Generation{stored.version.major},
                                            WriteBlockRequest{.block = stored});
      }
    };
    EVAC_CO_TRY(co_await drain_members(client, {kHang, kHang, {.latency = 2s}}));
    TaskScope load;
    load.spawn(rewrite_source());
    co_await sleep_for(1s);
    load.spawn(rewrite_source());
    co_await wait_for_move();
    co_return {};
  });
}

TEST_F(LastSourceTest, ReadDoesNotWaitForTheWholeCopyOfASlowLastMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_filled_extent(client));
    EVAC_CO_TRY(co_await drain_members(client, {kDeath, kDeath, kHighLatency}));
    co_await sleep_for(1s);
    const bool has_read = (co_await run_with_timeout(5s, volume->read(0, kBlockSize))).has_value();
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_read));
    co_await wait_for_move();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(LastSourceTest, WritesWithoutAMajorityDoNotQueueOnTheLastMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_filled_extent(client));
    EVAC_CO_TRY(co_await drain_members(client, {kDeath, kDeath, kHighLatency}));
    co_await sleep_for(3s);
    TaskScope load;
    for (int count = 0; count < kQueueDepth; ++count) load.spawn(rewrite_blocks(*volume));
    co_await sleep_for(10s);
    const auto response = EVAC_CO_TRY(co_await call_replica(
        client, entry.current[2], Generation::none, ReadBlockRequest{.is_version_only = true}));
    EXPECT_FALSE(response.status.is_stale);
    EXPECT_LE(response.status.queue_length, kQueueDepth + 1);
    co_await wait_for_move();
    co_return {};
  });
}

TEST_F(LastSourceTest, UnwritableDiskFailsWritesAsFastAsItWouldStoreThem) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), kWriteErrors);
    EXPECT_FALSE(co_await write_block(client, disk, Generation{1}));
    const TimePoint start_time = get_now();
    EXPECT_FALSE(co_await write_block(client, disk, Generation{1}));
    EXPECT_LT((get_now() - start_time) / 1ms, 100);
    cluster.inject_faults(get_slot(disk), {.heal = true});
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await write_block(client, disk, Generation{1}));
    cluster.inject_faults(get_slot(disk), {.write_error_rate = 0.5});
    for (uint64_t counter = 2; counter < 10; ++counter) {
      EVAC_CO_TRY(co_await write_block(client, disk, Generation{1}, 1, counter));
    }
    co_return {};
  });
}

TEST_F(LastSourceTest, RepairStartsBeforeTheQueuedWritesOfItsSourceEnd) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId source = entry.current[2];
    cluster.inject_faults(get_slot(source), {.latency = 2s});
    const auto write_source = [&](uint32_t index) -> Task<void> {
      const Block block{index, {1, 1}, compute_crc32c(data.get_span()), data};
      EXPECT_TRUE(
          co_await call_replica(client, source, Generation{1}, WriteBlockRequest{.block = block}));
    };
    TaskScope writes;
    for (uint32_t index = 0; index < kQueueDepth; ++index) writes.spawn(write_source(index));
    co_await sleep_for(100ms);
    for (const size_t index : {0, 1}) cluster.inject_faults(get_slot(entry.current[index]), kDeath);
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(writes.is_empty());
    EXPECT_TRUE(map.find_entry(extent)->is_moving());
    co_return {};
  });
}

TEST_F(LastSourceTest, SlowSourceIsReadInLargeChunks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await drain_members(client, {kDeath, kDeath, kHighLatency}));
    // Chunks of 16 blocks take 16 s.
    EXPECT_LT(co_await wait_for_move(), 30);
    co_return {};
  });
}

TEST_F(LastSourceTest, FastestSlowMemberIsTheSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const FaultInjection kHighestLatency{.latency = 2s};
    EVAC_CO_TRY(co_await drain_members(client, {kHighestLatency, kHighestLatency, kLowLatency}));
    // Either of the first two members takes 64 s to read the extent.
    EXPECT_LT(co_await wait_for_move(), 40);
    co_return {};
  });
}

TEST_F(LastSourceTest, MembersThatPauseGetOneSubstituteEach) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_filled_extent(client));
    // No copy ends between two pauses.
    for (const Machine& server : cluster.get_servers())
      fabric.limit_bandwidth(server.get_host(), 2e6);
    TaskScope load;
    load.spawn(rewrite_blocks(*volume));
    const std::vector disks = {entry.current[0], entry.current[1]};
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, disks}));
    for (const DiskId disk : disks) cluster.inject_faults(get_slot(disk), {.hang = Hang{7s, 20s}});
    for (const DiskId disk : disks) co_await wait_until_replaced(disk);
    EXPECT_LE(std::to_underlying(map.find_entry(extent)->epoch), 5);
    co_return {};
  });
}

TEST_F(LastSourceTest, BusyMemberOfADegradedExtentIsNotReplaced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    // The repair lasts beyond the test.
    for (const Machine& server : cluster.get_servers())
      fabric.limit_bandwidth(server.get_host(), 1e6);
    cluster.inject_faults(get_slot(entry.current[0]), kDeath);
    co_await sleep_for(kStartTime);
    const DiskId busy_disk = entry.current[1];
    const auto read_byte = [&](uint32_t index) -> Task<void> {
      while (co_await call_replica(client, busy_disk, Generation::none,
                                   ReadBlockRequest{.index = index, .range = {0, 1}})) {
      }
    };
    TaskScope load;
    for (uint32_t index = 0; index < 64; ++index) load.spawn(read_byte(index * 8));
    co_await sleep_for(2s);
    const ExtentEntry repaired = *map.find_entry(extent);
    EXPECT_TRUE(repaired.is_moving());
    EVAC_CO_TRY(co_await client.get_controllers().call(ReplaceReplicaRequest{
        extent, repaired.epoch, map.get_revision(), busy_disk, ErrorCode::timeout, true}));
    EXPECT_EQ(map.find_entry(extent)->epoch, repaired.epoch);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::last_source_test
