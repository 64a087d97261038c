// Write sets that return from a substitute to a full member.

#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation {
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
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kBlockCount - 1)), 2);
    const Result<void> missed_overwrite =
        co_await volume->write(uint64_t{kBlockCount - 1} * kBlockSize, make_block(3));
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(missed_overwrite));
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

}  // namespace
}  // namespace evac::simulation
