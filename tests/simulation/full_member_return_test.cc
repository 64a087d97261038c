// Write sets that return from a substitute to a full member.

#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::full_member_return_test {
namespace {

/// Of the four disks, only `full_disk` and `substitute` are small enough to fill up.
class FullMemberReturnTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 1024;
  /// What clients can store on a disk of 64 MiB.
  static constexpr uint32_t kFittingBlockCount = 896;

  FullMemberReturnTest()
      : ScriptedExtentTest({.server_count = 4,
                            .rack_count = 4,
                            .disk_size = 256 * kMiB,
                            .extent_blocks = kBlockCount,
                            .settings = {.is_rebalancing_enabled = false}}) {
    for (const size_t index : {0, 1}) cluster.get_slots()[index].image->size_bytes = 64 * kMiB;
  }

  /// Creates a volume of one extent on the disks other than `omitted_disk`.
  Task<Result<ExtentId>> create_extent_without(VolumeClient& client, std::string name,
                                               DiskId omitted_disk) {
    get_server(omitted_disk).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    const auto record = EVAC_CO_TRY(co_await create_volume(client, name, kBlockCount * kBlockSize));
    get_server(omitted_disk).start_process();
    co_await sleep_for(kStartTime);
    co_return ExtentId{record.id, 0};
  }

  Task<Result<std::shared_ptr<Volume>>> create_tested_volume(VolumeClient& client) {
    full_disk = map.list_server_disks("server-0").at(0)->id;
    substitute = map.list_server_disks("server-1").at(0)->id;
    extent = EVAC_CO_TRY(co_await create_extent_without(client, "volume", substitute));
    entry = *map.find_entry(extent);
    co_return co_await client.open_volume("volume");
  }

  static Task<Result<void>> write_blocks(Volume& volume, uint32_t block_count, uint8_t value) {
    const Buffer data = make_block(value);
    for (uint64_t index = 0; index < block_count; ++index) {
      EVAC_CO_TRY(co_await volume.write(index * kBlockSize, data));
    }
    co_return {};
  }

  DiskId full_disk = DiskId::none;
  DiskId substitute = DiskId::none;
};

TEST_F(FullMemberReturnTest, SubstituteNeedsNoSpaceForASecondCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint32_t kMissedBlockCount = 512;
    const auto volume = EVAC_CO_TRY(co_await create_tested_volume(client));
    EVAC_CO_TRY(co_await create_extent_without(client, "filler", substitute));
    const auto filler = EVAC_CO_TRY(co_await client.open_volume("filler"));
    EVAC_CO_TRY(co_await write_blocks(*filler, kFittingBlockCount, 1));
    get_server(full_disk).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await write_blocks(*volume, kMissedBlockCount, 1));
    get_server(full_disk).start_process();
    co_await sleep_for(kStartTime);

    EXPECT_FALSE(map.find_entry(extent)->has_member(full_disk));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kMissedBlockCount - 1)), 1);
    co_return co_await write_blocks(*volume, kMissedBlockCount, 2);
  });
}

TEST_F(FullMemberReturnTest, MapStopsChangingIfNeitherDiskHasSpace) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_tested_volume(client));
    EVAC_CO_TRY(co_await write_blocks(*volume, kFittingBlockCount, 1));
    get_server(full_disk).stop_process(StopKind::kill);
    for (uint64_t index = kFittingBlockCount; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(2)));
    }
    get_server(full_disk).start_process();
    co_await sleep_for(kStartTime);

    const Epoch epoch = map.find_entry(extent)->epoch;
    co_await sleep_for(2 * kStartTime);
    EXPECT_EQ(map.find_entry(extent)->epoch, epoch);
    EXPECT_EQ(map.get_leader()->blocked.extent_count, 1);
    const auto data =
        EVAC_CO_TRY(co_await volume->read(uint64_t{kBlockCount - 1} * kBlockSize, kBlockSize));
    EXPECT_EQ(data[0].get_span().back(), std::byte{2});
    const Result<void> missed_overwrite =
        co_await volume->write(uint64_t{kBlockCount - 1} * kBlockSize, make_block(3));
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(missed_overwrite));
    co_return co_await write_blocks(*volume, kFittingBlockCount, 3);
  });
}

TEST_F(FullMemberReturnTest, NewReaderReadsAllBlocksIfNeitherDiskHasSpace) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_tested_volume(client));
    EVAC_CO_TRY(co_await write_blocks(*volume, kFittingBlockCount, 1));
    get_server(full_disk).stop_process(StopKind::kill);
    for (uint64_t index = kFittingBlockCount; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(2)));
    }
    get_server(full_disk).start_process();
    co_await sleep_for(3 * kStartTime);

    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kBlockCount - 1)), 2);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 0)), 1);
    co_return co_await write_blocks(*volume, kFittingBlockCount, 3);
  });
}

TEST_F(FullMemberReturnTest, OverwritesReturnToAnEvictedMemberThatIsDraining) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await create_tested_volume(client));
    EVAC_CO_TRY(co_await create_extent_without(client, "filler", full_disk));
    const auto filler = EVAC_CO_TRY(co_await client.open_volume("filler"));
    EVAC_CO_TRY(co_await write_blocks(*volume, kFittingBlockCount, 1));
    EVAC_CO_TRY(co_await write_blocks(*filler, kFittingBlockCount, 1));
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {full_disk}}));

    // The substitute has filled up after it was chosen, and no leader detects that for the writer.
    std::ranges::find(cluster.get_controllers(), map.get_leader()->name, &Machine::get_host)
        ->stop_process(StopKind::kill);
    ReplicaSet next = entry.current;
    std::ranges::replace(next, full_disk, substitute);
    EVAC_CO_TRY(co_await commit_entry(map.find_entry(extent)->start_transition(next, full_disk)));
    co_await sleep_for(50ms);
    co_return co_await write_blocks(*volume, kFittingBlockCount, 2);
  });
}

/// `full_disk` cannot store the blocks that it has missed, and `substitute` has been evicted
/// because the volume "filler" leaves no room for the extent.
class EvictedSubstituteTest : public FullMemberReturnTest {
 protected:
  static constexpr uint32_t kStoredBlockCount = 64;
  static constexpr uint32_t kWrittenBlockCount = 640;
  static constexpr uint32_t kFillerBlockCount = 320;

  struct Volumes {
    std::shared_ptr<Volume> tested;
    std::shared_ptr<Volume> filler;
  };

  Task<Result<Volumes>> create_blocked_extent(VolumeClient& client) {
    const auto volume = EVAC_CO_TRY(co_await create_tested_volume(client));
    EVAC_CO_TRY(co_await create_extent_without(client, "archive", substitute));
    EVAC_CO_TRY(co_await create_extent_without(client, "filler", full_disk));
    const auto archive = EVAC_CO_TRY(co_await client.open_volume("archive"));
    const auto filler = EVAC_CO_TRY(co_await client.open_volume("filler"));
    EVAC_CO_TRY(co_await write_blocks(*archive, kFittingBlockCount - kStoredBlockCount, 1));
    EVAC_CO_TRY(co_await write_blocks(*filler, kFillerBlockCount, 1));
    EVAC_CO_TRY(co_await write_blocks(*volume, kStoredBlockCount, 1));
    get_server(full_disk).stop_process(StopKind::kill);
    for (uint64_t index = kStoredBlockCount; index < kWrittenBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(2)));
    }
    get_server(full_disk).start_process();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->evicted, std::vector{substitute});
    co_return Volumes{volume, filler};
  }

  Task<Result<void>> check_move_to_substitute(VolumeClient& client) {
    co_await sleep_for(3 * kStartTime);
    EXPECT_FALSE(map.find_entry(extent)->is_moving());
    EXPECT_TRUE(contains_disk(map.find_entry(extent)->current, substitute));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 0)), 1);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kWrittenBlockCount - 1)), 2);
    co_return {};
  }
};

TEST_F(EvictedSubstituteTest, TakesTheExtentOnceItHasRoom) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Volumes volumes = EVAC_CO_TRY(co_await create_blocked_extent(client));
    EVAC_CO_TRY(co_await volumes.filler->write_zeroes(0, uint64_t{kFillerBlockCount} * kBlockSize));
    co_return co_await check_move_to_substitute(client);
  });
}

TEST_F(EvictedSubstituteTest, TakesTheExtentOnceThatHasShrunk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Volumes volumes = EVAC_CO_TRY(co_await create_blocked_extent(client));
    // The other 128 missed blocks still exceed the repair reserve of `full_disk`.
    constexpr uint64_t kTrimmedBlockCount = 448;
    EVAC_CO_TRY(co_await volumes.tested->write_zeroes(uint64_t{kStoredBlockCount} * kBlockSize,
                                                      kTrimmedBlockCount * kBlockSize));
    co_return co_await check_move_to_substitute(client);
  });
}

TEST_F(EvictedSubstituteTest, IsRetriedOnlyAtIntervalsWhileItFailsWrites) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Volumes volumes = EVAC_CO_TRY(co_await create_blocked_extent(client));
    EVAC_CO_TRY(co_await volumes.filler->write_zeroes(0, uint64_t{kFillerBlockCount} * kBlockSize));
    cluster.inject_faults(get_slot(substitute), {.write_error_rate = 1});
    const auto get_epoch = [&] { return std::to_underlying(map.find_entry(extent)->epoch); };
    const uint64_t first_epoch = get_epoch();
    // The write errors would otherwise flag the disk, which ends the retries.
    const auto repeat_undrain = [&]() -> Task<void> {
      for (;; co_await sleep_for(500ms)) {
        EXPECT_TRUE(co_await client.get_controllers().call(
            ChangeDisksRequest{DiskAction::undrain, {substitute}}));
      }
    };
    TaskScope tasks;
    tasks.spawn(repeat_undrain());
    co_await sleep_for(30s);
    // Each retry commits one transition to `substitute` and one back.
    EXPECT_GE(get_epoch() - first_epoch, 4);
    EXPECT_LE(get_epoch() - first_epoch, 6);
    cluster.inject_faults(get_slot(substitute), {.heal = true});
    co_return co_await check_move_to_substitute(client);
  });
}

TEST_F(EvictedSubstituteTest, BlockedExtentCountsAsShortfallOfItsFullMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Volumes volumes = EVAC_CO_TRY(co_await create_blocked_extent(client));
    const BlockedWork& blocked = map.get_leader()->blocked;
    EXPECT_GE(blocked.byte_count, uint64_t{kWrittenBlockCount} * kBlockSize);
    for (const RackShortfall& shortfall : blocked.rack_shortfalls) {
      EXPECT_EQ(shortfall.rack, map.find_disk(full_disk)->rack);
    }
    co_return {};
  });
}

TEST_F(EvictedSubstituteTest, MissedBlocksAreReadableWhileAnotherMemberIsDown) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Volumes volumes = EVAC_CO_TRY(co_await create_blocked_extent(client));
    Machine& server = get_server(entry.current[entry.current[0] == full_disk ? 1 : 0]);
    const auto read_all_blocks = [&] {
      return run_with_timeout(kStartTime,
                              volumes.tested->read(0, uint64_t{kWrittenBlockCount} * kBlockSize));
    };
    server.stop_process(StopKind::kill);
    const bool is_readable_in_outage = (co_await read_all_blocks()).has_value();
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(is_readable_in_outage));
    server.start_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await read_all_blocks());
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kWrittenBlockCount - 1)), 2);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::full_member_return_test
