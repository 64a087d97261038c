#include <gmock/gmock.h>

#include "map/quorum.h"
#include "map/snapshots.h"
#include "protocol/copy_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/range_messages.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_extent.h"
#include "support/journal_damage.h"
#include "tools/fsck/cluster_check.h"

namespace evac::simulation::snapshot_replica_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Large enough for a synchronization to compare digests.
constexpr uint32_t kLargeExtentBlocks = 128;
/// Trimming these makes an idle disk raise its floor within kFloorTime.
constexpr uint32_t kFirstSpareBlock = 8;
constexpr uint32_t kSpareBlockCount = 8;
constexpr Duration kFloorTime = 25s;

/// Checks what each replica stores for the snapshots of one extent.
class SnapshotReplicaTest : public ScriptedExtentTest {
 protected:
  SnapshotReplicaTest()
      : ScriptedExtentTest({.disk_size = 16 * kMiB,
                            .maximum_disk_latency = 5ms,
                            .extent_blocks = kLargeExtentBlocks}) {
    script_timeout = 20min;
  }

  void run_volume_script(const std::function<Task<Result<void>>()>& script) {
    run_client([&](VolumeClient& volume_client) -> Task<Result<void>> {
      client = &volume_client;
      extent = {
          EVAC_CO_TRY(co_await create_volume(*client, "volume", kLargeExtentBlocks * kBlockSize))
              .id};
      entry = *map.find_entry(extent);
      co_await sleep_for(kStartTime);
      const ScopeExit close_volume([&] { volume.reset(); });
      volume = EVAC_CO_TRY(co_await client->open_volume("volume"));
      co_return co_await script();
    });
  }

  /// A value of 0 trims the block.
  Task<Result<void>> write_value(uint32_t index, uint8_t value) {
    if (value == 0) return volume->write_zeroes(index * kBlockSize, kBlockSize);
    return volume->write(index * kBlockSize, make_block(value));
  }

  Task<Result<SnapshotRecord>> create_snapshot(std::string name) {
    const CreateSnapshotRequest request{"volume", name, get_random().draw_uuid()};
    EVAC_CO_TRY(co_await client->get_controllers().call(request, 1min));
    co_return find_ready_snapshot(get_record(), name);
  }

  Task<Result<void>> delete_snapshot(SnapshotRecord snapshot) {
    const DeleteSnapshotsRequest request{{{extent.volume, snapshot.uuid}}};
    EVAC_CO_TRY(co_await client->get_controllers().call(request, 1min));
    while (get_record().layers.has_boundary(snapshot.limit)) co_await sleep_for(100ms);
    co_await sleep_for(3s);
    co_return {};
  }

  /// Makes the floor exceed every earlier version.
  Task<Result<void>> raise_floor() {
    for (const uint8_t value : {99, 0}) {
      for (uint32_t offset = 0; offset < kSpareBlockCount; ++offset) {
        EVAC_CO_TRY(co_await write_value(kFirstSpareBlock + offset, value));
      }
    }
    co_await sleep_for(kFloorTime);
    EXPECT_NE((co_await get_summary(entry.current[0])).version_floor, Version{});
    co_return {};
  }

  Task<ExtentSummary> get_summary(DiskId disk) {
    co_return (co_await call_replica(*client, disk, Generation::none, GetTableRequest{}))
        .value()
        .summary;
  }

  Task<Result<ReadBlockRequest::Response>> read_version(DiskId disk, uint32_t index, Layer limit) {
    return call_replica(*client, disk, Generation::none,
                        ReadBlockRequest{.header = {.limit = limit}, .index = index});
  }

  /// Expects that every member serves `values` for the first blocks at `limit`.
  Task<void> expect_values(Layer limit, std::vector<int> values) {
    for (const DiskId disk : auto(map.find_entry(extent)->current)) {
      std::vector<int> stored;
      for (uint32_t index = 0; index < values.size(); ++index) {
        const auto read = co_await read_version(disk, index, limit);
        const bool is_served = read && read->has_content && read->status.is_verified &&
                               (limit == kHeadLimit || read->status.has_boundary);
        if (!is_served) {
          stored.push_back(-1);
        } else {
          const Buffer& data = read->block.data;
          stored.push_back(data.empty() ? 0 : std::to_integer<int>(data.get_span().back()));
        }
      }
      EXPECT_EQ(stored, values) << fmt::format("{} limit={}", disk, limit);
    }
  }

  Task<Result<void>> replace_all_members() {
    EVAC_CO_TRY(co_await client->get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    for (const DiskId disk : entry.current) co_await wait_until_replaced(disk);
    co_return {};
  }

  Task<Result<ClusterCheckReport>> run_fsck() {
    return check_cluster(client->get_controllers(), client->get_connections());
  }

  const VolumeRecord& get_record() const { return *map.find_volume(extent.volume); }

  VolumeClient* client = nullptr;
  std::shared_ptr<Volume> volume;
};

TEST_F(SnapshotReplicaTest, PrefetchedHeadIsNotServedForAHoleWithItsVersion) {
  run_volume_script([&]() -> Task<Result<void>> {
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("empty"));
    // The concurrent ballots of several blocks have one version, as these writes do.
    const Generation generation = get_record().generation;
    const Version version{std::to_underlying(generation), 1};
    for (const DiskId disk : entry.current) {
      for (uint32_t index = 0; index <= kSpareBlockCount; ++index) {
        Block block{.index = index, .version = version, .layer = get_record().layers.head};
        if (index == 0) {
          block.data = make_block(1);
          block.checksum = compute_crc32c(block.data.get_span());
        }
        EVAC_CO_TRY(
            co_await call_replica(*client, disk, generation, WriteBlockRequest{.block = block}));
      }
    }
    co_await sleep_for(kFloorTime);
    for (const DiskId disk : entry.current) {
      EXPECT_EQ((co_await get_summary(disk)).version_floor, version);
      EVAC_CO_TRY(co_await call_replica(*client, disk, Generation::none,
                                        PrefetchBlocksRequest{.block_count = 1}));
    }
    co_await sleep_for(100ms);
    co_await expect_values(snapshot.limit, std::vector{0});
    co_await expect_values(kHeadLimit, std::vector{1});
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, DrainCopiesEveryLayerAndTheTrimsBelowTheFloor) {
  run_volume_script([&]() -> Task<Result<void>> {
    for (const uint32_t index : {0, 1, 2}) EVAC_CO_TRY(co_await write_value(index, 1));
    const SnapshotRecord first = EVAC_CO_TRY(co_await create_snapshot("first"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    EVAC_CO_TRY(co_await write_value(1, 0));
    EVAC_CO_TRY(co_await write_value(3, 2));
    const SnapshotRecord second = EVAC_CO_TRY(co_await create_snapshot("second"));
    EVAC_CO_TRY(co_await write_value(0, 0));
    EVAC_CO_TRY(co_await write_value(1, 3));
    EVAC_CO_TRY(co_await raise_floor());
    EVAC_CO_TRY(co_await replace_all_members());
    co_await expect_values(first.limit, {1, 1, 1, 0});
    co_await expect_values(second.limit, {2, 0, 1, 2});
    co_await expect_values(kHeadLimit, {0, 3, 1, 2});
    co_return {};
  });
}

/// A trim record that an overwrite retains during the commit of a floor stays for up to 10 s.
TEST_F(SnapshotReplicaTest, CheckCountsARetainedTrimBelowTheFloorAsACopyOfAHole) {
  run_volume_script([&]() -> Task<Result<void>> {
    static constexpr uint32_t kTrimCount = 32;
    // The passes of this member's reclaimer then have another phase than the floor.
    co_await restart_server(*client, entry.current[0]);
    for (const uint8_t value : {1, 0}) {
      for (uint32_t index = 0; index < kTrimCount; ++index) {
        EVAC_CO_TRY(co_await write_value(index, value));
      }
    }
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    while (map.find_entry(extent)->fence.version == Version{}) co_await sleep_for(50us);
    // Some of the overwrites coincide with the commit of the floor on each member.
    const auto overwrite_block = [&](size_t index) -> Task<Result<void>> {
      co_await sleep_for(3ms * index);
      co_return co_await write_value(index, 2);
    };
    EVAC_CO_TRY(co_await run_concurrently(kTrimCount, kTrimCount, overwrite_block));
    const auto report =
        EVAC_CO_TRY(co_await check_cluster(client->get_controllers(), client->get_connections()));
    EXPECT_THAT(report.errors, testing::IsEmpty());
    EXPECT_EQ(report.min_copies, kReplicaCount);
    co_await expect_values(snapshot.limit, std::vector(kTrimCount, 0));
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, RolledBackMemberTakesAHoleBelowOlderDataOfAHigherLayer) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_value(0, 1));
    co_await sleep_for(2s);
    const MemoryDisk old_image = get_image(entry.current[0]);
    EVAC_CO_TRY(co_await write_value(0, 0));
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    EVAC_CO_TRY(co_await raise_floor());
    co_await restart_server(*client, entry.current[0], old_image);
    co_await expect_values(snapshot.limit, {0});
    co_await expect_values(kHeadLimit, {2});
    co_return {};
  });
}

/// The parameter is the time of the deletion within the members' interval, in milliseconds.
class LateReclamationTest : public SnapshotReplicaTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Phases, LateReclamationTest, testing::Range(0, 1000, 125));

TEST_P(LateReclamationTest, CheckCountsATrimThatOneMemberHasNotReclaimedYet) {
  run_volume_script([&]() -> Task<Result<void>> {
    std::vector<SnapshotRecord> snapshots;
    for (const uint8_t value : {1, 0}) {
      EVAC_CO_TRY(co_await write_value(0, value));
      snapshots.push_back(EVAC_CO_TRY(co_await create_snapshot(fmt::format("value-{}", value))));
    }
    EVAC_CO_TRY(co_await write_value(0, 2));
    EVAC_CO_TRY(co_await raise_floor());
    // Members reclaim once a second, and this one then does so about 0.7 s after the others.
    get_server(entry.current[0]).stop_process(StopKind::kill);
    for (const DiskId disk : {entry.current[1], entry.current[2]})
      co_await restart_server(*client, disk);
    co_await sleep_for(800ms);
    get_server(entry.current[0]).start_process();
    co_await sleep_for(2 * kStartTime + GetParam() * 1ms);
    const uint64_t digest = (co_await get_summary(entry.current[0])).retained.digest;
    const auto delete_data = [&]() -> Task<void> {
      EXPECT_TRUE(co_await delete_snapshot(snapshots[0]));
    };
    TaskScope deletion;
    deletion.spawn(delete_data());
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      while ((co_await get_summary(disk)).retained.digest == digest) co_await sleep_for(10ms);
    }
    EXPECT_THAT(EVAC_CO_TRY(co_await run_fsck()).errors, testing::IsEmpty());
    co_await deletion.join();
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, SalvagedMemberRegainsATrimBelowAnEqualHead) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_value(0, 1));
    const SnapshotRecord first = EVAC_CO_TRY(co_await create_snapshot("first"));
    EVAC_CO_TRY(co_await write_value(0, 0));
    const SnapshotRecord second = EVAC_CO_TRY(co_await create_snapshot("second"));
    EVAC_CO_TRY(co_await write_value(0, 3));
    MemoryDisk image = get_image(entry.current[0]);
    erase_journal(image);
    co_await restart_server(*client, entry.current[0], image);
    co_await expect_values(first.limit, {1});
    co_await expect_values(second.limit, {0});
    co_await expect_values(kHeadLimit, {3});
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, FsckNamesTheSnapshotsOfACorruptVersionAndItIsRepaired) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_snapshot("before"));
    EVAC_CO_TRY(co_await write_value(0, 1));
    const SnapshotRecord first = EVAC_CO_TRY(co_await create_snapshot("first"));
    EVAC_CO_TRY(co_await create_snapshot("second"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    EVAC_CO_TRY(co_await create_snapshot("after"));
    corrupt_blocks(entry.current[0], 1);
    const ClusterCheckReport report = EVAC_CO_TRY(co_await run_fsck());
    EXPECT_THAT(report.errors,
                ElementsAre(HasSubstr("block=0 in snapshots first, second: the copy")));
    EXPECT_EQ(report.min_copies, 2);
    EXPECT_EQ(report.blocks_checked, 2);
    co_await sleep_for(kStartTime);
    co_await expect_values(first.limit, {1});
    EXPECT_THAT(EVAC_CO_TRY(co_await run_fsck()).errors, ElementsAre());
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, LostRetainedVersionBlocksADrainUntilItsSnapshotIsDeleted) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_value(0, 1));
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    for (const DiskId disk : entry.current) corrupt_blocks(disk, 1);
    EVAC_CO_TRY(co_await client->get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    co_await sleep_for(30s);
    EXPECT_TRUE(map.find_entry(extent)->has_member(entry.current[0]));
    const auto reader =
        EVAC_CO_TRY(co_await client->open_volume("volume/snapshot", {.is_read_only = true}));
    EXPECT_FALSE(co_await reader->read(0, kBlockSize));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(*client)), 2);
    EVAC_CO_TRY(co_await delete_snapshot(snapshot));
    co_await wait_until_replaced(entry.current[0]);
    co_await expect_values(kHeadLimit, {2});
    EXPECT_THAT(EVAC_CO_TRY(co_await run_fsck()).errors, ElementsAre());
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, DeletionFreesOnlyWhatNoOtherSnapshotReads) {
  run_volume_script([&]() -> Task<Result<void>> {
    std::vector<SnapshotRecord> snapshots;
    for (const uint8_t value : {1, 2, 3}) {
      EVAC_CO_TRY(co_await write_value(0, value));
      if (value == 2) EVAC_CO_TRY(co_await write_value(1, value));
      snapshots.push_back(EVAC_CO_TRY(co_await create_snapshot(fmt::format("s{}", value))));
    }
    for (const uint32_t index : {0, 1}) EVAC_CO_TRY(co_await write_value(index, 4));
    EXPECT_EQ((co_await get_summary(entry.current[0])).retained.data_block_count, 4);
    EVAC_CO_TRY(co_await delete_snapshot(snapshots[1]));
    for (const DiskId disk : entry.current) {
      EXPECT_EQ((co_await get_summary(disk)).retained.data_block_count, 3);
      EXPECT_FALSE(
          EVAC_CO_TRY(co_await read_version(disk, 0, snapshots[1].limit)).status.has_boundary);
    }
    co_await expect_values(snapshots[0].limit, {1, 0});
    co_await expect_values(snapshots[2].limit, {3, 2});
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, DelayedRetryDoesNotCreateADeletedSnapshotAgain) {
  run_volume_script([&]() -> Task<Result<void>> {
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    EVAC_CO_TRY(co_await delete_snapshot(snapshot));
    const CreateSnapshotRequest retry{"volume", snapshot.name, snapshot.uuid};
    EXPECT_FALSE(co_await client->get_controllers().call(retry, 1min));
    EXPECT_EQ(find_snapshot(get_record(), snapshot.uuid), nullptr);
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, DelayedRetryFailsOnceTheVolumeHasForgottenItsUuid) {
  run_volume_script([&]() -> Task<Result<void>> {
    const CreateSnapshotRequest request{
        .target = "volume",
        .name = "monday",
        .id = get_random().draw_uuid(),
        .observation = {{get_record().id, get_record().snapshots.deletion_count}}};
    const auto create_and_delete_snapshots = [&]() -> Task<Result<void>> {
      for (size_t count = 0; count < kMaximumDeletedUuidCount; ++count)
        EVAC_CO_TRY(co_await delete_snapshot(EVAC_CO_TRY(co_await create_snapshot("other"))));
      co_return {};
    };
    EVAC_CO_TRY(co_await create_and_delete_snapshots());
    EVAC_CO_TRY(co_await client->get_controllers().call(request, 1min));
    EVAC_CO_TRY(co_await delete_snapshot(find_ready_snapshot(get_record(), request.id).value()));
    EVAC_CO_TRY(co_await create_and_delete_snapshots());
    EXPECT_FALSE(co_await client->get_controllers().call(request, 1min));
    EXPECT_EQ(find_snapshot(get_record(), request.id), nullptr);
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, MemberWithAnEarlierViewKeepsVersionsAndDoesNotSynchronize) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_value(0, 1));
    const DiskId lagging = entry.current[0];
    const std::string host = get_server(lagging).get_host();
    for (Machine& controller : cluster.get_controllers())
      fabric.block_link(controller.get_host(), host);
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    co_await sleep_for(2s);
    const auto refused =
        co_await call_replica(*client, lagging, Generation::none, SynchronizeRequest{});
    EXPECT_FALSE(refused && refused->is_complete);
    EXPECT_EQ((co_await get_summary(lagging)).retained.data_block_count, 1);
    EXPECT_FALSE(
        EVAC_CO_TRY(co_await read_version(lagging, 0, snapshot.limit)).status.has_boundary);
    for (Machine& controller : cluster.get_controllers())
      fabric.unblock_link(controller.get_host(), host);
    co_await sleep_for(30s);
    co_await expect_values(snapshot.limit, {1});
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, RefusesAWriteToASealedLayerAndOffersAHoleInTheHeadLayer) {
  run_volume_script([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_value(0, 1));
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    const auto sealed =
        co_await write_block(*client, entry.current[0], get_record().generation, 2, 1000);
    EXPECT_THAT(sealed ? "" : sealed.error().message, HasSubstr("belongs to a snapshot"));
    co_await expect_values(snapshot.limit, {1});
    const FetchBlocksRequest request{.indices = {0, 1}};
    const auto fetched =
        EVAC_CO_TRY(co_await call_replica(*client, entry.current[0], Generation::none, request));
    EXPECT_THAT(fetched.blocks,
                ElementsAre(testing::Field(&Block::layer, Layer::base),
                            testing::Field(&Block::layer, get_record().layers.head)));
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, FullDisksRefuseAFirstOverwriteUntilASnapshotIsDeleted) {
  run_volume_script([&]() -> Task<Result<void>> {
    for (uint32_t index = 0; index < kLargeExtentBlocks; ++index)
      EVAC_CO_TRY(co_await write_value(index, 1));
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    uint32_t refused_index = 0;
    while (refused_index < kLargeExtentBlocks && co_await write_value(refused_index, 2))
      ++refused_index;
    EXPECT_LT(refused_index, kLargeExtentBlocks - 1);
    const LeaseSpaceRequest lease{.first_index = refused_index + 1,
                                  .block_count = 1,
                                  .version = {UINT32_MAX, 0},
                                  .layer = get_record().layers.head};
    const auto leased = co_await call_replica(*client, map.find_entry(extent)->current[0],
                                              get_record().generation, lease);
    EXPECT_TRUE(!leased && leased.error().code == ErrorCode::no_space);
    EVAC_CO_TRY(co_await write_value(0, 3));
    co_await expect_values(snapshot.limit, std::vector<int>(kLargeExtentBlocks, 1));

    EVAC_CO_TRY(co_await delete_snapshot(snapshot));
    for (uint32_t index = 0; index < kLargeExtentBlocks; ++index)
      EVAC_CO_TRY(co_await write_value(index, 4));
    EXPECT_EQ((co_await get_summary(map.find_entry(extent)->current[0])).count_stored_blocks(),
              kLargeExtentBlocks);
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, ReadBackReplacesADamagedRetainedCopyBeforeTheCutover) {
  run_volume_script([&]() -> Task<Result<void>> {
    const DiskId target = EVAC_CO_TRY(co_await open_transition(*client));
    EVAC_CO_TRY(co_await write_value(0, 1));
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    EVAC_CO_TRY(co_await write_value(0, 2));
    EXPECT_FALSE(find_pages(target, 1).empty());
    corrupt_blocks(target, 1);
    const SynchronizeRequest request{.priority = IoPriority::repair};
    EXPECT_TRUE(
        EVAC_CO_TRY(co_await call_replica(*client, target, Generation::none, request)).is_complete);
    EXPECT_TRUE(EVAC_CO_TRY(co_await read_version(target, 0, snapshot.limit)).has_content);
    co_return {};
  });
}

TEST_F(SnapshotReplicaTest, SnapshotOfADeadWriterDoesNotWaitForTheGracePeriodOfAMember) {
  run_client([&](VolumeClient& operator_client) -> Task<Result<void>> {
    client = &operator_client;
    EVAC_CO_TRY(co_await create_extent(*client));
    bool has_written = false;
    const auto run_writer = [&](Network& network) -> Task<void> {
      VolumeClient writer(network, {.controllers = cluster.get_controller_addresses()});
      const auto handle = (co_await writer.open_volume("volume")).value();
      has_written = (co_await handle->write(0, make_block(1))).has_value();
      co_await sleep_for(1h);
    };
    Machine writer_host(simulator, fabric, "writer", run_writer);
    while (!has_written) co_await sleep_for(100ms);
    writer_host.stop_process(StopKind::power_loss);
    get_server(entry.current[0]).stop_process(StopKind::power_loss);
    EXPECT_GT(map.get_settings().grace_period, 1min);
    const SnapshotRecord snapshot = EVAC_CO_TRY(co_await create_snapshot("snapshot"));
    co_await expect_values(snapshot.limit, {1});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_replica_test
