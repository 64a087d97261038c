// Drains, repairs and writes beside disks that return errors, hang or slow down.

#include <numeric>

#include "protocol/copy_messages.h"
#include "server/copy/buffer_budget.h"
#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::dying_disk_test {
namespace {

class DyingDiskTest : public ScriptedExtentTest {
 protected:
  using ScriptedExtentTest::ScriptedExtentTest;

  /// Fills block i of the extent with i + 1.
  Task<Result<void>> create_filled_extent(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(index + 1)));
    }
    co_return {};
  }

  static Task<Result<void>> change_disks(VolumeClient& client, DiskAction action,
                                         std::vector<DiskId> disks) {
    EVAC_CO_TRY(co_await client.get_controllers().call(ChangeDisksRequest{action, disks}));
    co_return {};
  }

  /// Stops the server of the first member, and returns the disk that takes its writes.
  Task<Result<DiskId>> create_substitute(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(9)));
    co_await sleep_for(kStartTime);
    co_return *std::ranges::find_if(*map.find_entry(extent)->next,
                                    [&](DiskId disk) { return !entry.has_member(disk); });
  }

  /// Partitions the server of `disk` from the other storage servers only.
  void block_peer_links(DiskId disk) {
    const std::string host = get_server(disk).get_host();
    for (const Machine& server : cluster.get_servers()) {
      if (server.get_host() == host) continue;
      fabric.block_link(host, server.get_host());
      fabric.block_link(server.get_host(), host);
    }
  }

  bool is_member(DiskId disk) const { return map.find_entry(extent)->has_member(disk); }
};

TEST_F(DyingDiskTest, DiskThatFailsEveryReadIsNoCopyAndIsRepairedDuringAPause) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.is_evacuation_paused = true}));
    cluster.inject_faults(get_slot(entry.current[0]),
                          {.read_error_rate = 1, .write_error_rate = 1});
    while (EVAC_CO_TRY(co_await controllers.call(GetStatusRequest{})).min_copies != 2) {
      co_await sleep_for(100ms);
    }
    co_await sleep_for(20s);
    EXPECT_FALSE(is_member(entry.current[0]));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return co_await change_disks(client, DiskAction::mark_failed, {entry.current[0]});
  });
}

TEST_F(DyingDiskTest, ErrorsWhileTheControllersAreDownFlagTheDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (Machine& controller : cluster.get_controllers()) controller.pause_process();
    cluster.inject_faults(get_slot(entry.current[0]), {.read_error_rate = 0.3});
    for (const TimePoint end_time = get_now() + 8s; get_now() < end_time;
         co_await sleep_for(20ms)) {
      EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    }
    cluster.inject_faults(get_slot(entry.current[0]), {.read_error_rate = 0});
    co_await sleep_for(1s);
    for (Machine& controller : cluster.get_controllers()) controller.resume_process();
    co_await sleep_for(10s);
    EXPECT_TRUE(map.find_disk(entry.current[0])->is_flagged());
    co_return {};
  });
}

TEST_F(DyingDiskTest, DiskThatReturnsOnlyZerosIsNoCopyUntilItRecovers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.write_error_rate = 1});
    const auto pages = std::exchange(get_image(disk).pages, {});
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, disk)).has_content);
    co_await sleep_for(20s);
    EXPECT_TRUE(map.find_disk(disk)->is_slow);
    EXPECT_FALSE(is_member(disk));

    get_image(disk).pages = pages;
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(map.find_disk(disk)->is_slow);
    co_return {};
  });
}

TEST_F(DyingDiskTest, DiskThatCorruptsEveryTransferIsRepairedDuringAPause) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.corruption_rate = 1});
    for (const TimePoint end_time = get_now() + 20s; get_now() < end_time;
         co_await sleep_for(100ms)) {
      std::ignore = co_await read_replica(client, disk);
    }
    EXPECT_TRUE(map.find_disk(disk)->is_slow);
    EXPECT_FALSE(is_member(disk));

    cluster.inject_faults(get_slot(disk), {.heal = true});
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(map.find_disk(disk)->is_slow);
    co_return {};
  });
}

TEST_F(DyingDiskTest, CopyThatItsDiskCannotRewriteIsRepairedDuringAPause) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    const DiskId disk = entry.current[0];
    co_await sleep_for(kStartTime);
    cluster.inject_faults(get_slot(disk), {.write_error_rate = 1});
    corrupt_blocks(disk, 1);
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, disk)).has_content);
    co_await sleep_for(20s);
    EXPECT_FALSE(map.find_disk(disk)->is_lost());
    EXPECT_FALSE(is_member(disk));
    co_return {};
  });
}

TEST_F(DyingDiskTest, RepairEndsBesideMemberThatItsPeersCannotReach) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    block_peer_links(entry.current[0]);
    cluster.inject_faults(get_slot(entry.current[1]), {.fail = true});
    co_await sleep_for(20s);
    EXPECT_FALSE(is_member(entry.current[1]));
    EXPECT_TRUE(map.get_leader()->blocked.unreachable_disks.empty());
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(DyingDiskTest, RepairEndsIfItsPeersCannotReachTheLastCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    block_peer_links(entry.current[0]);
    cluster.inject_faults(get_slot(entry.current[1]), {.fail = true});
    cluster.inject_faults(get_slot(entry.current[2]), {.fail = true});
    co_await sleep_for(30s);
    EXPECT_KNOWN_FAILURE(EXPECT_FALSE(is_member(entry.current[1])));
    const std::string host = get_server(entry.current[0]).get_host();
    for (const Machine& server : cluster.get_servers()) {
      if (server.get_host() == host) continue;
      fabric.unblock_link(host, server.get_host());
      fabric.unblock_link(server.get_host(), host);
    }
    co_await wait_until_replaced(entry.current[1]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(DyingDiskTest, DrainEndsBesideMemberThatCannotReachItself) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    Machine& member = get_server(entry.current[0]);
    member.stop_process(StopKind::kill);
    fabric.block_link(member.get_host(), member.get_host());
    member.start_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(client, DiskAction::drain, {entry.current[1]}));
    co_await sleep_for(30s);
    EXPECT_FALSE(is_member(entry.current[1]));
    EXPECT_TRUE(is_member(entry.current[0]));
    EXPECT_EQ(EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{})).min_copies,
              3);
    co_return {};
  });
}

TEST_F(DyingDiskTest, CompleteMemberThatRestartsWithoutPeerLinksIsVerifiedWithoutMove) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const Epoch epoch = map.find_entry(extent)->epoch;
    get_server(entry.current[0]).stop_process(StopKind::kill);
    block_peer_links(entry.current[0]);
    get_server(entry.current[0]).start_process();
    co_await sleep_for(40s);
    EXPECT_EQ(EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{})).min_copies,
              3);
    EXPECT_EQ(map.find_entry(extent)->epoch, epoch);
    co_return {};
  });
}

TEST_F(DyingDiskTest, OutdatedMemberThatRestartsWithoutPeerLinksIsReplaced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_substitute(client));
    block_peer_links(entry.current[0]);
    get_server(entry.current[0]).start_process();
    co_await sleep_for(9s);
    EXPECT_TRUE(map.find_entry(extent)->evicted.empty());
    co_await sleep_for(30s);
    const auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(status.min_copies, kReplicaCount);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 9);
    co_return {};
  });
}

TEST_F(DyingDiskTest, DiskThatFailsOnlyWritesRemainsACopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    cluster.inject_faults(get_slot(entry.current[0]), {.write_error_rate = 1});
    EXPECT_FALSE(co_await write_block(client, entry.current[0], Generation{1}, 1));
    co_await sleep_for(10s);
    EXPECT_FALSE(co_await change_disks(client, DiskAction::mark_failed, {entry.current[0]}));
    co_return {};
  });
}

TEST_F(DyingDiskTest, DrainsTwoMembersThatCannotRewriteTheirCorruptBlocks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const std::vector disks = {entry.current[0], entry.current[1]};
    for (const DiskId disk : disks) {
      cluster.inject_faults(get_slot(disk), {.write_error_rate = 1});
      corrupt_blocks(disk, 1);
      EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, disk)).has_content);
    }
    EVAC_CO_TRY(co_await change_disks(client, DiskAction::drain, disks));
    for (const DiskId disk : disks) co_await wait_until_replaced(disk);
    get_server(entry.current[2]).stop_process(StopKind::kill);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(DyingDiskTest, DrainsASubstituteWithinTheGracePeriod) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskId substitute = EVAC_CO_TRY(co_await create_substitute(client));
    EVAC_CO_TRY(co_await change_disks(client, DiskAction::drain, {substitute}));
    co_await sleep_for(15s);
    EXPECT_FALSE(is_member(substitute));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 9);
    co_return {};
  });
}

TEST_F(DyingDiskTest, RepairsADeadSubstituteWithinTheGracePeriod) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskId substitute = EVAC_CO_TRY(co_await create_substitute(client));
    cluster.inject_faults(get_slot(substitute), {.fail = true});
    co_await sleep_for(15s);
    EXPECT_FALSE(is_member(substitute));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 9);
    co_return {};
  });
}

TEST_F(DyingDiskTest, PushedScoreDrainsAnOfflineDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(
        co_await client.get_controllers().call(SetDiskRiskRequest{{{entry.current[0], 0.9}}}));
    co_await sleep_for(15s);
    EXPECT_FALSE(is_member(entry.current[0]));
    co_return {};
  });
}

class ThreeServerDrainTest : public DyingDiskTest {
 protected:
  ThreeServerDrainTest() : DyingDiskTest({.server_count = 3, .rack_count = 3}) {}
};

TEST_F(ThreeServerDrainTest, SlowMemberWithoutReplacementDoesNotBlockADrain) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    RpcClient& shard =
        client.get_connections().get_client(map.find_disk(entry.current[0])->address);
    EVAC_CO_TRY(co_await shard.call(AddDiskRequest{"/dev/spare", 64 * kMiB}));
    cluster.inject_faults(get_slot(entry.current[1]), {.latency = 60ms});
    while (!map.find_disk(entry.current[1])->is_slow) co_await sleep_for(100ms);
    EVAC_CO_TRY(co_await change_disks(client, DiskAction::drain, {entry.current[0]}));
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(ThreeServerDrainTest, DiskThatCorruptsEveryTransferRemainsASource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.corruption_rate = 1});
    for (; !map.find_disk(disk)->is_slow; co_await sleep_for(100ms)) {
      std::ignore = co_await read_replica(client, disk);
    }
    co_await sleep_for(kStartTime);
    // One injected corruption in 17 hits the padding of the slot header.
    while (!EVAC_CO_TRY(co_await read_replica(client, disk)).has_content) co_await sleep_for(100ms);
    co_return {};
  });
}

struct SaturationCase {
  FaultInjection fault;
  uint32_t extent_blocks = 0;
};

class SaturatedDiskTest : public ScriptedExtentTest,
                          public testing::WithParamInterface<SaturationCase> {
 protected:
  static constexpr uint32_t kBlockCount = 256;

  SaturatedDiskTest()
      : ScriptedExtentTest({.disk_size = kGiB,
                            .disk_model = DiskModel::nearline,
                            .extent_blocks = GetParam().extent_blocks}) {}
};

TEST_P(SaturatedDiskTest, DelaysWritesOnlyBriefly) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {
        EVAC_CO_TRY(co_await create_volume(client, "volume", uint64_t{kBlockCount} * kBlockSize))
            .id,
        0};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    // The drain of a real disk takes hours.
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    co_await sleep_for(kStartTime);
    cluster.inject_faults(get_slot(map.find_entry(extent)->current[0]), GetParam().fault);
    Duration longest_time{};
    const auto write_block = [&](uint64_t index) -> Task<void> {
      const TimePoint start_time = get_now();
      EXPECT_TRUE(co_await volume->write(index * kBlockSize, make_block(1)));
      longest_time = std::max(longest_time, get_now() - start_time);
    };
    TaskScope writes;
    for (int count = 0; count < 900; ++count) {
      writes.spawn(write_block(get_random().draw_below(kBlockCount)));
      co_await sleep_for(30ms);
    }
    co_await writes.join();
    // The replacement takes 2 s, and the new member then gets the writes of that time at once.
    EXPECT_LT(longest_time / 1ms, 4000);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Faults, SaturatedDiskTest,
                         testing::Values(SaturationCase{{.write_error_rate = 1}, 2},
                                         SaturationCase{{.latency = 28ms}, 256}));

class SlowSourceTest : public DyingDiskTest {
 protected:
  static constexpr uint32_t kBlockCount = 1024;
  static constexpr FaultInjection kSlowness{.latency = 2s};

  SlowSourceTest()
      : DyingDiskTest({.server_count = 8,
                       .rack_count = 8,
                       .disk_size = 256 * kMiB,
                       .disk_model = DiskModel::hdd,
                       .extent_blocks = kBlockCount}) {
    script_timeout = 8min;
  }

  Task<Result<void>> create_large_extent(VolumeClient& client) {
    constexpr uint64_t kSize = uint64_t{kBlockCount} * kBlockSize;
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kSize)).id, 0};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    entry = *map.find_entry(extent);
    co_return {};
  }
};

class RecurringHangTest : public SlowSourceTest, public testing::WithParamInterface<bool> {};

TEST_P(RecurringHangTest, RepairFromSlowSourcesKeepsItsTargets) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_extent(client));
    cluster.inject_faults(get_slot(entry.current[0]), {.hang = Hang{7s, 20s}});
    // This source cannot send the extent between two hangs.
    fabric.limit_bandwidth(get_server(entry.current[0]).get_host(), 16 * kBlockSize);
    cluster.inject_faults(get_slot(entry.current[1]), kSlowness);
    cluster.inject_faults(get_slot(entry.current[2]), kSlowness);
    if (GetParam())
      EVAC_CO_TRY(co_await change_disks(client, DiskAction::drain, {entry.current[0]}));
    co_await wait_until_replaced(entry.current[1]);
    EXPECT_LE(std::to_underlying(map.find_entry(extent)->epoch), GetParam() ? 6 : 9);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(IsFlagged, RecurringHangTest, testing::Bool());

TEST_F(SlowSourceTest, MoveThatCopiesAgainIsNotReportedAsBlocked) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_extent(client));
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.hang = Hang{}});
    while (map.get_leader()->blocked.extent_count == 0) co_await sleep_for(1s);
    cluster.inject_faults(get_slot(entry.current[0]), {.heal = true, .latency = kSlowness.latency});
    co_await sleep_for(70s);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_EQ(map.get_leader()->blocked.extent_count, 0);
    co_return {};
  });
}

class HungTargetTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 1024;

  HungTargetTest() : ScriptedExtentTest({.disk_size = 256 * kMiB, .extent_blocks = kBlockCount}) {}
};

TEST_F(HungTargetTest, ReleasesTheBuffersOfItsSourceAndContinuesLater) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kSize = uint64_t{kBlockCount} * kBlockSize;
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kSize)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    const DiskId source = entry.current[1];
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    // No new epoch cancels the copy.
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(target), {.hang = Hang{}});
    const SynchronizeRequest poll{.priority = IoPriority::repair, .preferred_source = source};
    for (int count = 0; count < 5; ++count) {
      EVAC_CO_TRY(co_await call_replica(client, target, Generation::none, poll));
    }
    FetchBlocksRequest fetch{.indices = std::vector<uint32_t>(BufferBudget::kBatchBlocks),
                             .priority = IoPriority::repair};
    std::iota(fetch.indices.begin(), fetch.indices.end(), 0);
    for (fetch.batch_id = 1; fetch.batch_id <= 2; ++fetch.batch_id) {
      EVAC_CO_TRY(
          co_await run_with_timeout(1s, call_replica(client, source, Generation::none, fetch)));
    }
    cluster.inject_faults(get_slot(target), {.heal = true});
    SynchronizeRequest::Response response;
    while (!response.is_complete) {
      response = EVAC_CO_TRY(co_await call_replica(client, target, Generation::none, poll));
    }
    EXPECT_EQ(response.copied_block_count, kBlockCount);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::dying_disk_test
