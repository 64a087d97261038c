// No replica stores a write that a full one refuses. If one does nevertheless, that write must not
// block reads, verification or repair.

#include <ranges>

#include "map/quorum.h"
#include "protocol/disk_directory.h"
#include "protocol/lease_messages.h"
#include "protocol/range_messages.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"
#include "tools/fsck/cluster_check.h"

namespace evac::simulation::full_replica_test {
namespace {

constexpr uint32_t kBlockCount = 2048;
/// What clients can store on a disk of 64 MiB.
constexpr uint32_t kFittingBlockCount = 896;
/// More than the reserve of such a disk.
constexpr uint32_t kRefusedBlockCount = 64;
constexpr uint8_t kValue = 1;

/// Of the three disks, only the last has space beyond kFittingBlockCount.
class FullReplicaTest : public ScriptedExtentTest {
 protected:
  explicit FullReplicaTest(bool keeps_runtime_files = false)
      : ScriptedExtentTest({.server_count = 3,
                            .rack_count = 3,
                            .disk_size = 128 * kMiB,
                            .extent_blocks = kBlockCount,
                            .keeps_runtime_files = keeps_runtime_files}) {
    for (const size_t index : {0, 1}) cluster.get_slots()[index].image->size_bytes = 64 * kMiB;
  }

  std::vector<DiskId> list_small_disks() {
    std::vector<DiskId> disks(entry.current.begin(), entry.current.end());
    std::erase_if(disks,
                  [&](DiskId disk) { return &get_slot(disk) == &cluster.get_slots().back(); });
    return disks;
  }

  DiskId find_large_disk() {
    const std::vector<DiskId> small_disks = list_small_disks();
    return *std::ranges::find_if(entry.current,
                                 [&](DiskId disk) { return !contains_disk(small_disks, disk); });
  }

  static Task<Result<void>> write_blocks(Volume& volume, uint32_t first_index) {
    const Buffer block = make_block(kValue);
    co_return co_await run_concurrently(kFittingBlockCount, 1, [&](size_t position) {
      return volume.write((first_index + position) * kBlockSize, block);
    });
  }

  Task<Result<std::shared_ptr<Volume>>> open_empty_volume(VolumeClient& client,
                                                          bool is_shared = false) {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = kBlockCount * kBlockSize,
                                      .is_shared = is_shared,
                                      .stripe_width = 1};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    co_await sleep_for(kStartTime);
    co_return co_await client.open_volume("volume");
  }

  Task<Result<std::shared_ptr<Volume>>> fill_disks(VolumeClient& client) {
    std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_empty_volume(client));
    EVAC_CO_TRY(co_await write_blocks(*volume, 0));
    co_return volume;
  }

  /// Fills blocks with 2 without a lease, like a client whose disks have filled their whole margin
  /// since their last answer, and expects an error with `expected_code`.
  Task<void> write_without_lease(VolumeClient& client, Volume& volume, uint64_t index,
                                 uint32_t block_count = 1,
                                 ErrorCode expected_code = ErrorCode::no_space) {
    for (const DiskId disk : entry.current) client.get_directory().record_fullness(disk, false);
    Buffer data = Buffer::allocate(block_count * kBlockSize);
    std::ranges::fill(data.get_span(), std::byte{2});
    const Result<void> result = co_await volume.write(index * kBlockSize, data);
    EXPECT_TRUE(!result && result.error().code == expected_code)
        << (result ? "" : result.error().message);
  }

  /// Sends a new block to all members, like a client that ends before it undoes the write. Its
  /// version follows those of fill_disks.
  Task<void> send_refused_write(VolumeClient& client, uint32_t index) {
    const Generation generation = map.find_volume(extent.volume)->generation;
    Block block{.index = index,
                .version = Version::make_exclusive(generation, kFittingBlockCount + 1),
                .data = make_block(2)};
    set_checksums(block);
    for (const DiskId disk : entry.current) {
      const auto response =
          co_await call_replica(client, disk, generation, WriteBlockRequest{.block = block});
      EXPECT_EQ(response.has_value(), get_image(disk).size_bytes > 64 * kMiB);
    }
  }

  Task<Result<void>> take_snapshot(VolumeClient& client) {
    CreateSnapshotRequest request{"volume", "monday", {1, 1}};
    request.options.allows_thin = true;
    EVAC_CO_TRY(co_await client.get_controllers().call(request, 1min));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  /// Only the large disk stores these writes. Returns the writer, which stays the owner while it is
  /// open.
  Task<Result<std::shared_ptr<Volume>>> create_refused_writes(
      VolumeClient& client, uint32_t block_count = kRefusedBlockCount) {
    std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await fill_disks(client));
    TaskScope writes;
    for (uint32_t position = 0; position < block_count; ++position) {
      writes.spawn(send_refused_write(client, kFittingBlockCount + position));
      co_await sleep_for(5ms);
    }
    co_await writes.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)),
              kReplicaCount * kFittingBlockCount + block_count);
    co_return volume;
  }

  /// Writes `block_count` blocks at once, and returns how many of them got no ErrorCode::no_space.
  static Task<Result<uint32_t>> write_burst(Volume& volume, uint32_t first_index,
                                            uint32_t block_count) {
    uint32_t stored_count = 0;
    EVAC_CO_TRY(co_await run_concurrently(
        block_count, block_count, [&](size_t position) -> Task<Result<void>> {
          const Result<void> result =
              co_await volume.write((first_index + position) * kBlockSize, make_block(2));
          stored_count += result ? 1 : 0;
          co_return result || result.error().code != ErrorCode::no_space ? result : Result<void>();
        }));
    co_return stored_count;
  }

  Task<Result<uint32_t>> count_copies(VolumeClient& client) {
    uint32_t copy_count = 0;
    for (const DiskId disk : entry.current) {
      copy_count += EVAC_CO_TRY(co_await fetch_summary(client, disk)).summary.data_block_count;
    }
    co_return copy_count;
  }

  Task<Result<GetTableRequest::Response>> fetch_summary(VolumeClient& client, DiskId disk) {
    co_await wait_until_serving(client, disk);
    co_return co_await call_replica(client, disk, Generation::none, GetTableRequest{});
  }

  /// A restarted disk cannot tell a refused write from one that a rollback has removed.
  Task<Result<void>> expect_readable_within_limit(VolumeClient& client) {
    co_await sleep_for(kStartTime);
    for (const DiskId disk : list_small_disks()) {
      EXPECT_EQ(EVAC_CO_TRY(co_await fetch_summary(client, disk)).summary.data_block_count,
                kFittingBlockCount);
      for (uint32_t index = 0; index < kBlockCount; ++index) {
        const auto response = EVAC_CO_TRY(
            co_await call_replica(client, disk, Generation::none,
                                  ReadBlockRequest{.index = index, .is_version_only = true}));
        EXPECT_EQ(response.status.is_verified,
                  index < kFittingBlockCount || index >= kFittingBlockCount + kRefusedBlockCount);
      }
    }
    EXPECT_TRUE(EVAC_CO_TRY(co_await fetch_summary(client, find_large_disk())).status.is_verified);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  }

  Task<Result<void>> expect_verified_within_limit(VolumeClient& client) {
    co_await sleep_for(kStartTime);
    for (const DiskId disk : list_small_disks()) {
      const auto table = EVAC_CO_TRY(co_await fetch_summary(client, disk));
      EXPECT_TRUE(table.status.is_verified);
      EXPECT_EQ(table.summary.data_block_count, kFittingBlockCount);
    }
    co_return {};
  }
};

/// The parameter is true for a shared volume.
class NewBlockTest : public FullReplicaTest, public testing::WithParamInterface<bool> {};

TEST_P(NewBlockTest, BurstFillsTheLimitAndLeavesNoRefusedBlock) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_empty_volume(client, GetParam()));
    EXPECT_EQ(
        EVAC_CO_TRY(co_await write_burst(*volume, 0, kFittingBlockCount + kRefusedBlockCount)),
        kFittingBlockCount);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_return co_await expect_verified_within_limit(client);
  });
}

TEST_P(NewBlockTest, WriteBesideAFailedMemberGetsNoSpaceOnlyIfNoMemberHasStoredIt) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    VolumeClient client(*client_network,
                        {.controllers = cluster.get_controller_addresses(), .io_timeout = 1h});
    const auto volume = EVAC_CO_TRY(co_await open_empty_volume(client, GetParam()));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kValue)));
    const DiskId failing_disk = entry.current[0];
    const DiskId holder = entry.current[1];
    // The failure must follow the reservation of a shared version, which needs every member.
    cluster.inject_faults(get_slot(failing_disk), {.latency = 1s});
    const auto fail_member = [&]() -> Task<void> {
      while (find_pages(holder, 2).empty()) co_await sleep_for(1ms);
      get_server(failing_disk).stop_process(StopKind::kill);
      co_await sleep_for(kStartTime);
      EXPECT_TRUE(co_await client.get_controllers().call(
          ChangeDisksRequest{DiskAction::mark_failed, {failing_disk}, /*is_forced=*/true}));
    };
    TaskScope faults;
    faults.spawn(fail_member());
    const Result<void> stored = co_await volume->write(kBlockSize, make_block(2));
    EXPECT_TRUE(!stored && stored.error().code == ErrorCode::io_error);
    EXPECT_FALSE(find_pages(holder, 2).empty());
    // The client now knows of the failure, and sends the other members no data.
    const Result<void> refused = co_await volume->write(2 * kBlockSize, make_block(3));
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::no_space);
    EXPECT_TRUE(find_pages(holder, 3).empty());
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Volumes, NewBlockTest, testing::Bool());

TEST_F(FullReplicaTest, NewClientLearnsOfFullDisksFromTheMap) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_disks(client));
    co_await sleep_for(1s);
    VolumeClient other_client(*client_network, {.controllers = cluster.get_controller_addresses()});
    DiskDirectory& directory = other_client.get_directory();
    co_await directory.refresh_locations(entry.get_members());
    for (const DiskId disk : entry.current) {
      EXPECT_EQ(directory.may_be_full(disk), disk != find_large_disk());
    }
    const auto volume = EVAC_CO_TRY(co_await other_client.open_volume("volume"));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount, kRefusedBlockCount)),
              0);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    co_return {};
  });
}

TEST_F(FullReplicaTest, BlockThatEveryMemberHasRefusedIsReadWithoutABarrier) {
  cluster.get_slots().back().image->size_bytes = 64 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    const Generation generation = map.find_volume(extent.volume)->generation;
    co_await write_without_lease(client, *volume, kFittingBlockCount);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount + 1, 1)), 0);
    for (const DiskId disk : entry.current) co_await restart_server(client, disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    EVAC_CO_TRY(co_await volume->read(kFittingBlockCount * kBlockSize, 2 * kBlockSize));
    EXPECT_EQ(map.find_volume(extent.volume)->generation, generation);
    co_return {};
  });
}

TEST_F(FullReplicaTest, RunThatTwoMembersHaveStoredIsUndone) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    // The full disk has space for the overwrite and for one of the two new blocks.
    constexpr uint64_t kIndex = kFittingBlockCount - kMaximumRangeBlocks;
    EVAC_CO_TRY(co_await volume->write_zeroes((kIndex + 1) * kBlockSize, 2 * kBlockSize));
    EVAC_CO_TRY(co_await volume->write(kFittingBlockCount * kBlockSize, make_block(kValue)));
    co_await sleep_for(kStartTime);
    co_await write_without_lease(client, *volume, kIndex, 3);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * (kFittingBlockCount - 1));
    for (uint64_t position = 0; position < 3; ++position) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kIndex + position)),
                position == 0 ? kValue : 0);
    }
    co_return {};
  });
}

/// The parameter is true if two members store the write, and otherwise one does.
class UndoneWriteTest : public FullReplicaTest, public testing::WithParamInterface<bool> {};

TEST_P(UndoneWriteTest, OverwriteAfterASnapshotIsFencedAndDiscarded) {
  if (GetParam()) cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    EVAC_CO_TRY(co_await take_snapshot(client));
    const Generation generation = map.find_volume(extent.volume)->generation;
    co_await write_without_lease(client, *volume, 0);
    EXPECT_GT(map.find_volume(extent.volume)->generation, generation);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    const auto snapshot = EVAC_CO_TRY(co_await client.open_volume("volume/monday"));
    for (const auto& source : {volume, snapshot}) {
      const auto data = EVAC_CO_TRY(co_await run_with_timeout(1s, source->read(0, kBlockSize)));
      EXPECT_EQ(data[0].get_span().back(), std::byte{kValue});
    }
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Holders, UndoneWriteTest, testing::Bool());

TEST_F(FullReplicaTest, RunWhoseBlocksAreWrittenSeparatelyIsRefusedOnlyAsAWhole) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    constexpr uint64_t kIndex = kFittingBlockCount - kMaximumRangeBlocks;
    EVAC_CO_TRY(co_await volume->write_zeroes((kIndex + 1) * kBlockSize, 2 * kBlockSize));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount, 2)), 2);
    // The retries of this write keep a block of both runs busy.
    const auto repeat_write = [&]() -> Task<void> {
      while (true) EXPECT_EQ((co_await write_burst(*volume, kIndex + 1, 1)).value_or(1), 0);
    };
    TaskScope writes;
    writes.spawn(repeat_write());
    co_await sleep_for(10ms);
    const Buffer data = Buffer::copy_from(std::vector(2 * kBlockSize, std::byte{2}));
    const Result<void> refused = co_await volume->write((kIndex + 1) * kBlockSize, data);
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::no_space);
    co_await sleep_for(10ms);
    const Result<void> partial = co_await volume->write(kIndex * kBlockSize, data);
    EXPECT_TRUE(!partial && partial.error().code == ErrorCode::io_error);
    co_return {};
  });
}

TEST_F(FullReplicaTest, RefusedWriteStaysOnceAReadHasReturnedIt) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    constexpr uint64_t kIndex = kFittingBlockCount;
    TaskScope write;
    // The read completes only the first block, so the full member still refuses the run.
    write.spawn(write_without_lease(client, *volume, kIndex, 2, ErrorCode::io_error));
    co_await sleep_for(100ms);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kIndex)), 2);
    co_await write.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kIndex)), 2);
    co_return {};
  });
}

TEST_F(FullReplicaTest, UndoEndsWithoutControllers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    TaskScope write;
    write.spawn(write_without_lease(client, *volume, kFittingBlockCount));
    co_await sleep_for(15s);
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(write.is_empty()));
    for (Machine& controller : cluster.get_controllers()) controller.start_process();
    co_await write.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    co_return {};
  });
}

TEST_F(FullReplicaTest, SweepKeepsNoRefusedWriteThatTheBarrierOfAnotherHasInterrupted) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    TaskScope writes;
    for (const uint64_t index : {kFittingBlockCount, kFittingBlockCount + 1}) {
      writes.spawn(write_without_lease(client, *volume, index));
      co_await sleep_for(400ms);
    }
    co_await writes.join();
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(map.find_volume(extent.volume)->is_settled());
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount);
    co_return {};
  });
}

TEST_F(FullReplicaTest, ReadDuringAnUndoReturnsTheFormerContents) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    constexpr uint64_t kIndex = kFittingBlockCount - kMaximumRangeBlocks;
    EVAC_CO_TRY(co_await volume->write_zeroes((kIndex + 1) * kBlockSize, kBlockSize));
    EVAC_CO_TRY(co_await volume->write(kFittingBlockCount * kBlockSize, make_block(kValue)));
    TaskScope write;
    write.spawn(write_without_lease(client, *volume, kIndex, 2));
    co_await sleep_for(100ms);
    // The holders store the undo after the full member does.
    for (const size_t index : {1, 2})
      cluster.inject_faults(cluster.get_slots()[index], {.latency = 200ms});
    while (!write.is_empty()) {
      const DiskId full_disk = map.list_server_disks("server-0").at(0)->id;
      const ReadBlockRequest request{.index = kIndex, .is_version_only = true};
      const auto response =
          EVAC_CO_TRY(co_await call_replica(client, full_disk, Generation::none, request));
      if (response.block.version.minor > kFittingBlockCount) break;
      co_await sleep_for(1ms);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kIndex)), kValue);
    co_await write.join();
    co_return {};
  });
}

TEST_F(FullReplicaTest, RefusalAboveAFenceUndoesTheVersionBelowIt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    TaskScope write;
    write.spawn(write_without_lease(client, *volume, kFittingBlockCount));
    co_await sleep_for(100ms);
    EXPECT_FALSE(find_pages(find_large_disk(), 2).empty());
    const Generation generation = map.find_volume(extent.volume)->generation;
    const WriteFence fence{Version::make_exclusive(generation, kFittingBlockCount + 1),
                           map.get_revision()};
    EVAC_CO_TRY(co_await commit_entry(map.find_entry(extent)->raise_fence(fence)));
    // The first version leases this space, and so learns of the fence. The second one finds none.
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    co_await write.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * (kFittingBlockCount - 1));
    co_return {};
  });
}

TEST_F(FullReplicaTest, ProbeOfAMemberThatWasUnavailableCarriesNoData) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    fabric.reset_connections(get_server(find_large_disk()).get_host(), 1);
    co_await sleep_for(10ms);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount, 1)), 0);
    EXPECT_TRUE(find_pages(find_large_disk(), 2).empty());
    co_return {};
  });
}

TEST_F(FullReplicaTest, RefusedWriteReleasesTheLeasesOfTheOtherMembers) {
  cluster.get_slots()[1].image->size_bytes = 65 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount, kRefusedBlockCount)),
              0);
    // The further MiB gives the clients 14 blocks.
    const Generation generation = map.find_volume(extent.volume)->generation;
    const LeaseSpaceRequest request{
        {}, kBlockCount - 14, 14, Version::make_exclusive(generation, 1U << 20)};
    EVAC_CO_TRY(co_await call_replica(client, map.list_server_disks("server-1").at(0)->id,
                                      generation, request));
    co_return {};
  });
}

TEST_F(FullReplicaTest, WriteIsAcknowledgedWhileItsExtentLeavesTwoFullDisks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    for (const DiskId disk : list_small_disks()) {
      RpcClient& server = client.get_connections().get_client(map.find_disk(disk)->address);
      EVAC_CO_TRY(co_await server.call(AddDiskRequest{"added", 128 * kMiB}));
    }
    co_await sleep_for(kStartTime);
    for (const size_t index : {3, 4})
      cluster.inject_faults(cluster.get_slots()[index], {.latency = 10ms});
    EVAC_CO_TRY(co_await volume->write(kFittingBlockCount * kBlockSize, make_block(2)));
    const ExtentEntry moving = *map.find_entry(extent);
    EXPECT_EQ(moving.current, entry.current);
    EXPECT_FALSE(share_majority(moving.current, moving.get_write_set()));
    while (map.find_entry(extent)->is_moving()) co_await sleep_for(100ms);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 2);
    co_return {};
  });
}

TEST_F(FullReplicaTest, SharedWriteThatOneMemberHasStoredHasAnUnknownOutcome) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_empty_volume(client, /*is_shared=*/true));
    EVAC_CO_TRY(co_await write_blocks(*volume, 0));
    const Result<void> leased =
        co_await volume->write(kFittingBlockCount * kBlockSize, make_block(2));
    EXPECT_TRUE(!leased && leased.error().code == ErrorCode::no_space);
    // The responses to the reservation of a version would restore the flags.
    TaskScope resets;
    const auto reset_fullness = [&]() -> Task<void> {
      for (const TimePoint deadline = get_now() + 5ms; get_now() < deadline;
           co_await sleep_for(1us)) {
        for (const DiskId disk : entry.current) client.get_directory().record_fullness(disk, false);
      }
    };
    resets.spawn(reset_fullness());
    co_await write_without_lease(client, *volume, kFittingBlockCount, 1, ErrorCode::io_error);
    co_return {};
  });
}

TEST_F(FullReplicaTest, ReservationLeasesNoSpaceForAVersionThatASnapshotRetains) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const CreateVolumeRequest request{
        .name = "volume", .size_bytes = 4 * kBlockSize, .is_reserved = true};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kValue)));
    EVAC_CO_TRY(co_await take_snapshot(client));
    EVAC_CO_TRY(co_await create_volume(client, "filler", kBlockCount * kBlockSize));
    const auto filler = EVAC_CO_TRY(co_await client.open_volume("filler"));
    EXPECT_LT(EVAC_CO_TRY(co_await write_burst(*filler, 0, kFittingBlockCount)),
              kFittingBlockCount);
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, 0, 1)), 0);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return co_await volume->write(kBlockSize, make_block(kValue));
  });
}

TEST_F(FullReplicaTest, TimeoutBesideFullDiskIsReportedAsLackOfSpace) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_disks(client));
    co_await sleep_for(1s);
    VolumeClient other_client(
        *client_network, {.controllers = cluster.get_controller_addresses(), .io_timeout = 400ms});
    const auto volume = EVAC_CO_TRY(co_await other_client.open_volume("volume"));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, kFittingBlockCount, 1)), 0);
    co_return {};
  });
}

TEST_F(FullReplicaTest, TrimThatIsQueuedBetweenRefusedWritesSucceeds) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    constexpr uint64_t kOffset = uint64_t{kFittingBlockCount} * kBlockSize;
    for (const uint64_t trimmed_bytes : {uint64_t{kBlockSize}, uint64_t{kPageSize}}) {
      // The first write is retried for 600 ms, so the other two requests form one batch.
      TaskScope writes;
      const auto write_after = [&](Duration delay) -> Task<void> {
        co_await sleep_for(delay);
        EXPECT_EQ((co_await write_burst(*volume, kFittingBlockCount, 1)).value_or(1), 0);
      };
      for (const Duration delay : {0ms, 200ms}) writes.spawn(write_after(delay));
      co_await sleep_for(100ms);
      EXPECT_TRUE(co_await volume->write_zeroes(kOffset, trimmed_bytes));
      co_await writes.join();
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 0);
    co_return {};
  });
}

TEST_F(FullReplicaTest, ReadWaitsForAnAbandonedTrimBehindARefusedWrite) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    // Each overwrite now needs space.
    EVAC_CO_TRY(
        co_await client.get_controllers().call(CreateSnapshotRequest{"volume", "monday", {1, 1}}));
    co_await sleep_for(kStartTime);
    TaskScope writes;
    const auto write_after = [&](Duration delay) -> Task<void> {
      co_await sleep_for(delay);
      EXPECT_EQ((co_await write_burst(*volume, 0, 1)).value_or(1), 0);
    };
    // The first write is retried for 600 ms, so the other two requests form one batch.
    for (const Duration delay : {0ms, 200ms}) writes.spawn(write_after(delay));
    co_await sleep_for(100ms);
    EXPECT_FALSE(co_await run_with_timeout(200ms, volume->write_zeroes(0, kBlockSize)));
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 20ms});
    const auto chunks = EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    co_await writes.join();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 0);
    EXPECT_EQ(chunks[0].get_span().back(), std::byte{0});
    co_return {};
  });
}

TEST_F(FullReplicaTest, IdleClientDoesNotRelyOnItsLastAnswer) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_empty_volume(client));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kValue)));
    VolumeClient other_client(*client_network, {.controllers = cluster.get_controller_addresses()});
    EVAC_CO_TRY(co_await create_volume(other_client, "filler", kBlockCount * kBlockSize));
    const auto filler = EVAC_CO_TRY(co_await other_client.open_volume("filler"));
    EVAC_CO_TRY(co_await write_burst(*filler, 0, kFittingBlockCount));
    co_await sleep_for(30s);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_burst(*volume, 1, kRefusedBlockCount)), 0);
    // A write that was sent and undone would have left a version.
    const auto response = EVAC_CO_TRY(co_await call_replica(
        client, find_large_disk(), Generation::none, ReadBlockRequest{.index = 1}));
    EXPECT_EQ(response.block.version, Version{});
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount);
    co_return {};
  });
}

TEST_F(FullReplicaTest, LeaseKeepsSpaceFromOtherWritesUntilItExpires) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_disks(client));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    const auto lease_blocks = [&](uint32_t index, uint32_t block_count = 1) {
      const Generation generation = map.find_volume(extent.volume)->generation;
      return call_replica(
          client, list_small_disks()[0], generation,
          LeaseSpaceRequest{{}, index, block_count, Version::make_exclusive(generation, 1U << 20)});
    };
    EXPECT_FALSE(co_await lease_blocks(kFittingBlockCount, 2));
    EXPECT_TRUE(co_await lease_blocks(kFittingBlockCount));
    EXPECT_TRUE(co_await lease_blocks(kFittingBlockCount));
    EXPECT_FALSE(co_await lease_blocks(0));
    EXPECT_TRUE(co_await lease_blocks(1, kMaximumRangeBlocks));
    EXPECT_FALSE(co_await lease_blocks(1, kMaximumRangeBlocks + 1));
    co_await sleep_for(kLeaseLifetime + 500ms);
    co_return co_await volume->write(0, make_block(kValue));
  });
}

TEST_F(FullReplicaTest, CheckCompletesARefusedWriteThatAMajorityHolds) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await fill_disks(client));
    co_await send_refused_write(client, kFittingBlockCount);
    const ClusterCheckReport report =
        EVAC_CO_TRY(co_await check_cluster(client.get_controllers(), client.get_connections()));
    EXPECT_EQ(report.blocks_completed, 1);
    EXPECT_EQ(report.min_copies, kReplicaCount);
    co_return {};
  });
}

TEST_F(FullReplicaTest, CheckPassesAfterRefusedWritesThatExceedTheReserve) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await fill_disks(client));
    for (uint64_t index = 0; index < kRefusedBlockCount; ++index) {
      EXPECT_FALSE(
          co_await volume->write((kFittingBlockCount + index) * kBlockSize, make_block(2)));
    }
    const auto run_check = [&] {
      return check_cluster(client.get_controllers(), client.get_connections());
    };
    EXPECT_TRUE(EVAC_CO_TRY(co_await run_check()).errors.empty());
    EVAC_CO_TRY(co_await volume->write_zeroes(0, uint64_t{kRefusedBlockCount} * kBlockSize));
    EXPECT_TRUE(EVAC_CO_TRY(co_await run_check()).errors.empty());
    co_return {};
  });
}

TEST_F(FullReplicaTest, ServesAcknowledgedBlocksAfterAllServersRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_return co_await expect_readable_within_limit(client);
  });
}

class ContinuousFullReplicaTest : public FullReplicaTest {
 protected:
  ContinuousFullReplicaTest() : FullReplicaTest(/*keeps_runtime_files=*/true) {}
};

TEST_F(ContinuousFullReplicaTest, ServesAcknowledgedBlocksAfterAllServersRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await expect_verified_within_limit(client));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  });
}

TEST_F(FullReplicaTest, RestartedFullDisksAreReplacedWithAddedOnes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await expect_readable_within_limit(client));
    const std::vector<DiskId> small_disks = list_small_disks();
    for (const DiskId disk : small_disks) {
      RpcClient& server = client.get_connections().get_client(map.find_disk(disk)->address);
      EVAC_CO_TRY(co_await server.call(AddDiskRequest{"added", 128 * kMiB}));
    }
    for (const DiskId disk : small_disks) co_await wait_until_replaced(disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 2);
    for (const DiskId disk : auto(map.find_entry(extent)->current)) {
      EXPECT_TRUE(EVAC_CO_TRY(co_await fetch_summary(client, disk)).status.is_verified);
    }
    co_return {};
  });
}

TEST_F(FullReplicaTest, RestartedFullDiskIsReplacedBesideFullMemberWithoutReplacement) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await expect_readable_within_limit(client));
    const DiskId disk = list_small_disks()[0];
    RpcClient& server = client.get_connections().get_client(map.find_disk(disk)->address);
    EVAC_CO_TRY(co_await server.call(AddDiskRequest{"added", 128 * kMiB}));
    co_await wait_until_replaced(disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 2);
    co_return {};
  });
}

TEST_F(FullReplicaTest, OutageDoesNotShortenRetriesOfRefusedWrite) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await fill_disks(client));
    const auto trim_after_outage = [&] -> Task<void> {
      co_await sleep_for(100ms);
      for (Machine& server : cluster.get_servers()) fabric.block_link("client", server.get_host());
      fabric.reset_connections("client", 1);
      co_await sleep_for(2s);
      for (Machine& server : cluster.get_servers()) {
        fabric.unblock_link("client", server.get_host());
      }
      for (const DiskId disk : entry.current) co_await wait_until_serving(client, disk);
      co_await sleep_for(200ms);
      EXPECT_TRUE(co_await volume->write_zeroes(0, kBlockSize));
    };
    TaskScope trim;
    trim.spawn(trim_after_outage());
    EVAC_CO_TRY(co_await volume->write(kFittingBlockCount * kBlockSize, make_block(2)));
    co_await trim.join();
    co_return {};
  });
}

TEST_F(FullReplicaTest, PartialTrimNeedsNoSpaceAfterWriteThatNoReplicaStored) {
  cluster.get_slots()[2].image->size_bytes = 64 * kMiB;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kOffset = uint64_t{kFittingBlockCount} * kBlockSize;
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await fill_disks(client));
    EXPECT_FALSE(co_await volume->write(kOffset, make_block(2)));
    EVAC_CO_TRY(co_await volume->write_zeroes(kOffset, kPageSize));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 0);
    co_return {};
  });
}

TEST_F(FullReplicaTest, PartialTrimReplacesFailedWriteThatOneReplicaStored) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await fill_disks(client));
    // The large disk stores the write, and is unreachable before the refusals can cause an undo.
    const std::string large_host = get_server(find_large_disk()).get_host();
    for (const DiskId disk : list_small_disks())
      fabric.block_link(get_server(disk).get_host(), "client");
    TaskScope write;
    write.spawn(write_without_lease(client, *writer, kFittingBlockCount, 1, ErrorCode::timeout));
    co_await sleep_for(20ms);
    fabric.block_link("client", large_host);
    for (const DiskId disk : list_small_disks())
      fabric.unblock_link(get_server(disk).get_host(), "client");
    co_await write.join();
    fabric.reset_connections("client", 1);
    fabric.unblock_link("client", large_host);
    EXPECT_EQ(EVAC_CO_TRY(co_await count_copies(client)), kReplicaCount * kFittingBlockCount + 1);

    EVAC_CO_TRY(co_await writer->write_zeroes(0, kBlockSize));
    EVAC_CO_TRY(co_await writer->write_zeroes(kFittingBlockCount * kBlockSize, kPageSize));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), 0);
    for (const DiskId disk : entry.current) {
      const auto response = EVAC_CO_TRY(co_await call_replica(
          client, disk, Generation::none, ReadBlockRequest{.index = kFittingBlockCount}));
      EXPECT_TRUE(response.block.data.empty());
    }
    co_return {};
  });
}

TEST_F(FullReplicaTest, ReadsSpreadNoRefusedWriteIntoReserve) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (uint32_t count = 0; count < 4 * kRefusedBlockCount; ++count) {
      const uint64_t index = kFittingBlockCount + count % kRefusedBlockCount;
      EVAC_CO_TRY(co_await writer->read(index * kBlockSize, kBlockSize));
    }
    co_return co_await expect_verified_within_limit(client);
  });
}

TEST_F(FullReplicaTest, OwnersNextSessionReadsRefusedBlocksWithoutDelay) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_refused_writes(client));
    VolumeClient other_client(*client_network, {.controllers = cluster.get_controller_addresses()});
    const auto volume = EVAC_CO_TRY(co_await other_client.open_volume("volume"));
    const auto read_values = [&]() -> Task<Result<std::vector<std::byte>>> {
      std::vector<std::byte> values;
      for (uint64_t index = 0; index < kRefusedBlockCount; ++index) {
        const auto data = EVAC_CO_TRY(co_await run_with_timeout(
            1s, volume->read((kFittingBlockCount + index) * kBlockSize, kBlockSize)));
        values.push_back(data[0].get_span().back());
      }
      co_return values;
    };
    const std::vector<std::byte> values = EVAC_CO_TRY(co_await read_values());
    EVAC_CO_TRY(co_await volume->write(0, make_block(3)));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_values()), values);
    co_return {};
  });
}

TEST_F(FullReplicaTest, RaisingTheFloorSpreadsNoRefusedWriteIntoReserve) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    // The share of an extent from which its trim records are reclaimed.
    constexpr uint32_t kTrimmedBlockCount = kBlockCount / 16;
    constexpr uint64_t kTrimmedBytes = uint64_t{kTrimmedBlockCount} * kBlockSize;
    const auto volume = EVAC_CO_TRY(
        co_await create_refused_writes(client, kTrimmedBlockCount + kRefusedBlockCount));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kTrimmedBytes));
    co_await sleep_for(30s);
    EVAC_CO_TRY(co_await expect_verified_within_limit(client));

    EVAC_CO_TRY(co_await volume->write_zeroes(kTrimmedBytes, kTrimmedBytes));
    co_await sleep_for(30s);
    for (const DiskId disk : entry.current) {
      EXPECT_GT(EVAC_CO_TRY(co_await fetch_summary(client, disk)).summary.version_floor, Version{});
    }
    co_return {};
  });
}

TEST_F(FullReplicaTest, RepairsFailedDiskBesideFullMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    const DiskId failed_disk = list_small_disks()[0];
    RpcClient& server = client.get_connections().get_client(map.find_disk(failed_disk)->address);
    cluster.inject_faults(get_slot(failed_disk), {.fail = true});
    EVAC_CO_TRY(co_await server.call(AddDiskRequest{"replacement", 128 * kMiB}));
    co_await wait_until_replaced(failed_disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kValue);
    co_return {};
  });
}

/// The parameter is the number of refused writes besides the one that a retry saves.
class RetriedWriteTest : public FullReplicaTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(RetriedWriteTest, SurvivesRollbackToItsRefusalAndDrainOfItsLastCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint32_t kIndex = kBlockCount - 1;
    constexpr uint8_t kRetriedValue = 3;
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client, GetParam()));
    std::map<DiskId, MemoryDisk> old_images;
    const auto free_space = [&] -> Task<void> {
      co_await sleep_for(100ms);
      for (const DiskId disk : list_small_disks()) old_images.emplace(disk, get_image(disk));
      EXPECT_TRUE(co_await writer->write_zeroes(0, kBlockSize));
    };
    TaskScope trim;
    trim.spawn(free_space());
    for (const DiskId disk : entry.current) client.get_directory().record_fullness(disk, false);
    EVAC_CO_TRY(co_await writer->write(kIndex * kBlockSize, make_block(kRetriedValue)));
    co_await trim.join();
    for (const auto& [disk, image] : old_images) {
      get_server(disk).stop_process(StopKind::kill);
      get_image(disk) = image;
      get_server(disk).start_process();
    }
    co_await sleep_for(kStartTime);

    const DiskId large_disk = find_large_disk();
    RpcClient& server = client.get_connections().get_client(map.find_disk(large_disk)->address);
    EVAC_CO_TRY(co_await server.call(AddDiskRequest{"replacement", 128 * kMiB}));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {large_disk}}));
    co_await wait_until_replaced(large_disk);
    EVAC_CO_TRY(co_await writer->write_zeroes(0, (GetParam() + 1) * kBlockSize));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kIndex)), kRetriedValue);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(RefusedBlocks, RetriedWriteTest, testing::Values(0, kRefusedBlockCount));

TEST_F(FullReplicaTest, InterruptedUndoLetsNoReadReturnTheWriteBeforeTheFormerContents) {
  cluster.get_slots()[1].image->size_bytes = 128 * kMiB;
  run_client([&](VolumeClient& reader) -> Task<Result<void>> {
    const std::unique_ptr<Network> network = fabric.create_network("writer");
    VolumeClient writer(*network,
                        {.controllers = cluster.get_controller_addresses(), .io_timeout = 1h});
    const auto volume = EVAC_CO_TRY(co_await fill_disks(writer));
    constexpr uint64_t kIndex = kFittingBlockCount - kMaximumRangeBlocks;
    EVAC_CO_TRY(co_await volume->write_zeroes((kIndex + 1) * kBlockSize, kBlockSize));
    EVAC_CO_TRY(co_await volume->write(kFittingBlockCount * kBlockSize, make_block(kValue)));
    const DiskId full_disk = map.list_server_disks("server-0").at(0)->id;
    const auto read_version = [&]() -> Task<Result<Version>> {
      const ReadBlockRequest request{.index = kIndex, .is_version_only = true};
      co_return EVAC_CO_TRY(co_await call_replica(reader, full_disk, Generation::none, request))
          .block.version;
    };
    const Version former_version = EVAC_CO_TRY(co_await read_version());
    Result<void> result;
    const auto write_run = [&]() -> Task<void> {
      for (const DiskId disk : entry.current) writer.get_directory().record_fullness(disk, false);
      result = co_await volume->write(kIndex * kBlockSize,
                                      Buffer::copy_from(std::vector(2 * kBlockSize, std::byte{2})));
    };
    TaskScope write;
    write.spawn(write_run());
    co_await sleep_for(100ms);

    // The former contents reach the full member first, and are lost on their way to the holders.
    const auto holders = cluster.get_servers() | std::views::drop(1);
    for (const Machine& holder : holders) fabric.limit_bandwidth(holder.get_host(), 1e6);
    while (EVAC_CO_TRY(co_await read_version()) == former_version) co_await sleep_for(1ms);
    for (const Machine& holder : holders) {
      fabric.block_link("writer", holder.get_host());
      fabric.reset_connections(holder.get_host(), 1);
    }
    co_await sleep_for(25s);
    const uint8_t first_value = EVAC_CO_TRY(co_await read_value(reader, kIndex));
    for (const Machine& holder : holders) fabric.unblock_link("writer", holder.get_host());
    co_await write.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(reader, kIndex)), first_value);
    EXPECT_TRUE(!result && (result.error().code != ErrorCode::no_space || first_value == kValue));
    co_return {};
  });
}

TEST_F(FullReplicaTest, ServesAfterMissedEpochAndVerifiesOnceAllBlocksFit) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    // Like a rebuild of the map, this raises the epoch while the disks are away.
    EVAC_CO_TRY(co_await commit_entry(map.find_entry(extent)->raise_fence({})));
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await expect_readable_within_limit(client));

    EVAC_CO_TRY(co_await writer->write_zeroes(0, kRefusedBlockCount * kBlockSize));
    co_return co_await expect_verified_within_limit(client);
  });
}

TEST_F(FullReplicaTest, AppliesTrimsBeforeWritesAfterRollback) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto writer = EVAC_CO_TRY(co_await create_refused_writes(client));
    std::map<DiskId, MemoryDisk> old_images;
    for (const DiskId disk : list_small_disks()) old_images.emplace(disk, get_image(disk));
    EVAC_CO_TRY(co_await writer->write_zeroes(0, kFittingBlockCount * kBlockSize));
    EVAC_CO_TRY(co_await write_blocks(*writer, kFittingBlockCount));
    for (const auto& [disk, image] : old_images) {
      get_server(disk).stop_process(StopKind::kill);
      get_image(disk) = image;
      get_server(disk).start_process();
    }
    EVAC_CO_TRY(co_await expect_verified_within_limit(client));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount)), kValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::full_replica_test
