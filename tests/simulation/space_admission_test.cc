// Leases, moves and snapshots count the space that logged trims, reservations and retained versions
// really take.

#include "protocol/maintenance_messages.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::space_admission_test {
namespace {

/// What clients can store on a disk of 64 MiB.
constexpr uint32_t kFittingBlockCount = 896;

/// Three servers, each with one disk of 64 MiB.
class SpaceAdmissionTest : public ScriptedExtentTest {
 protected:
  explicit SpaceAdmissionTest(uint32_t extent_blocks = 1024)
      : ScriptedExtentTest({.server_count = 3,
                            .rack_count = 3,
                            .extent_blocks = extent_blocks,
                            .settings = {.is_rebalancing_enabled = false}}) {}
  explicit SpaceAdmissionTest(const ClusterLayout& layout) : ScriptedExtentTest(layout) {}

  /// Sets `extent` and `entry` to the volume's first extent.
  Task<Result<std::shared_ptr<Volume>>> open_new_volume(VolumeClient& client, std::string name,
                                                        uint64_t block_count,
                                                        bool is_reserved = false) {
    const CreateVolumeRequest request{.name = name,
                                      .size_bytes = block_count * kBlockSize,
                                      .stripe_width = 1,
                                      .is_reserved = is_reserved};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    co_await sleep_for(kStartTime);
    co_return co_await client.open_volume(name);
  }

  /// Returns how many blocks precede the first one that gets ErrorCode::no_space.
  static Task<Result<uint64_t>> write_blocks(Volume& volume, uint64_t block_count,
                                             uint8_t value = 1) {
    const Buffer data = make_block(value);
    for (uint64_t index = 0; index < block_count; ++index) {
      const Result<void> result = co_await volume.write(index * kBlockSize, data);
      if (!result && result.error().code == ErrorCode::no_space) co_return index;
      EVAC_CO_TRY(result);
    }
    co_return block_count;
  }

  Task<Result<void>> fill_cluster(VolumeClient& client) {
    const auto filler = EVAC_CO_TRY(co_await open_new_volume(client, "filler", 1024));
    // A block that is being destaged counts twice, so the first pass can leave some space.
    for (int pass = 0; pass < 2; ++pass) {
      EXPECT_LT(EVAC_CO_TRY(co_await write_blocks(*filler, 1024)), 1024);
      co_await sleep_for(kStartTime);
    }
    co_return {};
  }

  Task<Result<void>> take_snapshot(VolumeClient& client, std::string volume) {
    ++snapshot_count_;
    CreateSnapshotRequest request{
        volume, fmt::format("s{}", snapshot_count_), {1, snapshot_count_}};
    request.options.allows_thin = true;
    EVAC_CO_TRY(co_await client.get_controllers().call(request, 1min));
    co_await sleep_for(1s);
    co_return {};
  }

  /// Gives the server of `neighbor` a further disk.
  Task<Result<void>> add_disk(VolumeClient& client, DiskId neighbor, uint64_t size = 64 * kMiB) {
    RpcClient& server = client.get_connections().get_client(map.find_disk(neighbor)->address);
    EVAC_CO_TRY(co_await server.call(AddDiskRequest{"added", size}));
    co_await sleep_for(kStartTime);
    co_return {};
  }

 private:
  uint64_t snapshot_count_ = 0;
};

TEST_F(SpaceAdmissionTest, TrimAboveASnapshotGainsNoSpaceOfAnotherReservation) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kBlockCount = 128;
    const auto source = EVAC_CO_TRY(co_await open_new_volume(client, "source", kBlockCount, true));
    const auto victim = EVAC_CO_TRY(co_await open_new_volume(client, "victim", kBlockCount, true));
    // The other half leaves the extent a hold, which the trimmed blocks must not lease.
    EVAC_CO_TRY(co_await write_blocks(*source, kBlockCount / 2));
    EVAC_CO_TRY(co_await take_snapshot(client, "source"));
    EVAC_CO_TRY(co_await fill_cluster(client));
    EVAC_CO_TRY(co_await source->write_zeroes(0, kBlockCount * kBlockSize));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*source, kBlockCount)), 0);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*victim, kBlockCount)), kBlockCount);
    co_return co_await source->write((kBlockCount - 1) * kBlockSize, make_block(1));
  });
}

/// Extents of 8 MiB, of which seven versions fill a disk.
class RetainedVersionTest : public SpaceAdmissionTest {
 protected:
  static constexpr uint32_t kBlockCount = 128;

  RetainedVersionTest() : SpaceAdmissionTest(kBlockCount) {}
};

TEST_F(RetainedVersionTest, RefusedWriteStartsNoMoveToADiskThatIsTooSmallForThem) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_new_volume(client, "volume", kBlockCount));
    for (uint32_t count = 0; count < kFittingBlockCount / kBlockCount; ++count) {
      EVAC_CO_TRY(co_await write_blocks(*volume, kBlockCount));
      EVAC_CO_TRY(co_await take_snapshot(client, "volume"));
    }
    for (const DiskId disk : entry.current) EVAC_CO_TRY(co_await add_disk(client, disk));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*volume, 1)), 0);
    EXPECT_EQ(map.find_entry(extent)->epoch, entry.epoch);
    co_return {};
  });
}

TEST_F(RetainedVersionTest, SmallDisksRefuseOverwritesOnlyWhenFullAndUntilLargerOnesAreAdded) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kVolumeBlockCount = uint64_t{5} * kBlockCount;
    const auto volume = EVAC_CO_TRY(co_await open_new_volume(client, "volume", kVolumeBlockCount));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*volume, kVolumeBlockCount)), kVolumeBlockCount);
    EVAC_CO_TRY(co_await take_snapshot(client, "volume"));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*volume, kVolumeBlockCount, 2)),
              kFittingBlockCount - kVolumeBlockCount);
    for (const DiskId disk : entry.current)
      EVAC_CO_TRY(co_await add_disk(client, disk, 256 * kMiB));
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*volume, kVolumeBlockCount, 3)), kVolumeBlockCount);
    for (const auto& [path, value] : {std::pair{"volume/s1", 1}, {"volume", 3}}) {
      const auto reader = EVAC_CO_TRY(co_await client.open_volume(path, {.is_read_only = true}));
      const Buffer expected = make_block(value);
      for (uint64_t index = 0; index < kVolumeBlockCount; ++index) {
        const auto chunks = EVAC_CO_TRY(co_await reader->read(index * kBlockSize, kBlockSize));
        EXPECT_TRUE(std::ranges::equal(chunks.at(0).get_span(), expected.get_span())) << index;
      }
    }
    co_return {};
  });
}

TEST_F(RetainedVersionTest, BlockedDrainCountsThemBesideTheReservation) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kExtentCount = 5;
    constexpr uint64_t kWrittenBlockCount = 48;
    const auto volume =
        EVAC_CO_TRY(co_await open_new_volume(client, "volume", kExtentCount * kBlockCount, true));
    for (const bool takes_snapshot : {true, false}) {
      for (uint64_t index = 0; index < kExtentCount * kBlockCount; ++index) {
        if (index % kBlockCount >= kWrittenBlockCount) continue;
        EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(1)));
      }
      if (takes_snapshot) EVAC_CO_TRY(co_await take_snapshot(client, "volume"));
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    co_await sleep_for(2 * kStartTime);
    // Planned moves fill 82% of the advised disk.
    EXPECT_GE(map.get_leader()->blocked.byte_count * 82 / 100,
              kExtentCount * (kBlockCount + kWrittenBlockCount) * kBlockSize);
    co_return {};
  });
}

TEST_F(RetainedVersionTest, TrimRecordsStopOnlyTheSnapshotsOfTheirVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto scratch = EVAC_CO_TRY(co_await open_new_volume(client, "scratch", kBlockCount));
    const auto other = EVAC_CO_TRY(co_await open_new_volume(client, "other", kBlockCount));
    EVAC_CO_TRY(co_await write_blocks(*scratch, kBlockCount));
    Result<void> snapshot;
    while ((snapshot = co_await take_snapshot(client, "scratch"))) {
      if (EVAC_CO_TRY(co_await write_blocks(*scratch, kBlockCount)) < kBlockCount) break;
      EVAC_CO_TRY(co_await scratch->write_zeroes(0, kBlockCount * kBlockSize));
    }
    EXPECT_TRUE(!snapshot && snapshot.error().message.contains("trimmed blocks"));
    const ClusterStatus status =
        EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(std::ranges::count(status.checks, "snapshots_fill_index", &HealthCheck::code), 1);
    EXPECT_EQ(EVAC_CO_TRY(co_await write_blocks(*other, kBlockCount)), kBlockCount);
    co_return co_await take_snapshot(client, "other");
  });
}

class LoggedTrimTest : public SpaceAdmissionTest {
 protected:
  LoggedTrimTest()
      : SpaceAdmissionTest(ClusterLayout{.server_count = 3,
                                         .rack_count = 3,
                                         .disk_model = DiskModel::hdd,
                                         .extent_blocks = 1024,
                                         .write_log = WriteLogOptions{},
                                         .has_flash = true}) {}
};

TEST_F(LoggedTrimTest, ReservedBlockIsWritableAtOnceInAFullCluster) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_new_volume(client, "volume", 4, true));
    EVAC_CO_TRY(co_await write_blocks(*volume, 4));
    EVAC_CO_TRY(co_await fill_cluster(client));
    for (uint64_t index = 0; index < 4; ++index) {
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await volume->write_zeroes(index * kBlockSize, kBlockSize));
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(2)));
    }
    co_return {};
  });
}

class SubstituteSpaceTest : public SpaceAdmissionTest {
 protected:
  SubstituteSpaceTest()
      : SpaceAdmissionTest(ClusterLayout{.server_count = 4,
                                         .rack_count = 4,
                                         .extent_blocks = 16,
                                         .settings = {.is_rebalancing_enabled = false}}) {}
};

TEST_F(SubstituteSpaceTest, MaintenanceNeedsRoomOnTheServersWithoutACopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await open_new_volume(client, "volume", 72 * kMiB / kBlockSize, true));
    for (const std::string server : {"server-1", "server-2", "server-3"}) {
      EVAC_CO_TRY(co_await add_disk(client, map.list_server_disks(server).at(0)->id));
      const auto assessment =
          EVAC_CO_TRY(co_await client.get_controllers().call(StartMaintenanceRequest{
              .targets = {{MaintenanceScope::rack, "rack-0"}}, .duration = 1min}));
      EXPECT_EQ(assessment.hazards.size(), server == "server-3" ? 0 : 1);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::space_admission_test
