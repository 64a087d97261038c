#include "disk/engine/journal_page.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::bad_sector_test {
namespace {

constexpr Duration kDelay = BadSectors().delay;

/// One extent of 4 MiB on hard disks, in which block i is filled with i + 1.
class BadSectorTest : public ScriptedExtentTest {
 protected:
  static constexpr uint8_t kBlockCount = 64;

  explicit BadSectorTest(const ClusterLayout& layout = {.disk_model = DiskModel::nearline,
                                                        .extent_blocks = kBlockCount})
      : ScriptedExtentTest(layout) {}

  Task<Result<void>> fill_extent(VolumeClient& client) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id,
              0};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint8_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(index + 1)));
    }
    co_await volume->close();
    co_await sleep_for(kStartTime);
    entry = *map.find_entry(extent);
    co_return {};
  }

  void damage_block(DiskId disk, uint8_t index) {
    const BadSectors sector{.offset = *find_pages(disk, index + 1).begin() * kPageSize};
    cluster.inject_faults(get_slot(disk), {.bad_sectors = sector});
  }

  /// Returns the read errors of all disks, none of which may be flagged by its risk score.
  static Task<Result<uint64_t>> count_read_errors(VolumeClient& client) {
    uint64_t count = 0;
    const auto listing = EVAC_CO_TRY(co_await client.get_controllers().call(ListDisksRequest{}));
    for (const DiskSummary& disk : listing.disks) {
      EXPECT_NE(disk.record.drain_cause, DrainCause::risk_score);
      count += disk.faults.read_errors;
    }
    co_return count;
  }
};

TEST_F(BadSectorTest, HotBlockIsRewrittenFromAPeerAfterOneError) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extent(client));
    damage_block(entry.current[0], 16);
    for (const TimePoint end_time = get_now() + 1min; get_now() < end_time;
         co_await sleep_for(100ms)) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 16)), 17);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await count_read_errors(client)), 1);
    const auto response = co_await call_replica(client, entry.current[0], Generation::none,
                                                ReadBlockRequest{.index = 16});
    EXPECT_TRUE(EVAC_CO_TRY(response).has_content);
    co_return {};
  });
}

TEST_F(BadSectorTest, DrainReadsEachBadSectorOfItsSourceAtMostTwice) {
  constexpr uint8_t kSectorsPerCopy = 4;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extent(client));
    for (uint8_t index = 0; index < kReplicaCount * kSectorsPerCopy; ++index) {
      damage_block(entry.current[index / kSectorsPerCopy],
                   index / kSectorsPerCopy * 16 + index % kSectorsPerCopy);
    }
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    while (map.find_entry(extent)->has_member(entry.current[0])) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 60)), 61);
      co_await sleep_for(100ms);
    }
    EXPECT_LE((get_now() - start_time) / kDelay, 2 * kSectorsPerCopy);
    RecordProperty("drain_seconds", static_cast<int>((get_now() - start_time) / 1s));
    for (uint8_t index = 0; index < kBlockCount; ++index) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, index)), index + 1);
    }
    EXPECT_LE(EVAC_CO_TRY(co_await count_read_errors(client)), kReplicaCount * kSectorsPerCopy);
    co_return {};
  });
}

TEST_F(BadSectorTest, CancelledMoveEndsAlthoughItsReadBackEvictsTheMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extent(client));
    EVAC_CO_TRY(co_await open_transition(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(16 * kBlockSize, make_block(kBlockCount + 1)));
    damage_block(entry.current[1], kBlockCount);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::undrain, {entry.current[0]}}));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = false}));
    // A write that waits for the stalled member changes the epoch.
    const auto write_for = [&](Duration duration) -> Task<Result<void>> {
      for (const TimePoint end_time = get_now() + duration; get_now() < end_time;
           co_await sleep_for(1s)) {
        EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
      }
      co_return {};
    };
    EVAC_CO_TRY(co_await write_for(4 * kDelay));
    const Epoch epoch = map.find_entry(extent)->epoch;
    EVAC_CO_TRY(co_await write_for(kDelay));
    EXPECT_EQ(map.find_entry(extent)->epoch, epoch);
    EXPECT_FALSE(map.find_entry(extent)->is_moving());
    EXPECT_EQ(EVAC_CO_TRY(co_await count_read_errors(client)), 1);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 16)), kBlockCount + 1);
    co_return {};
  });
}

class OnlyTargetTest : public BadSectorTest {
 protected:
  OnlyTargetTest()
      : BadSectorTest({.server_count = 4, .rack_count = 4, .extent_blocks = kBlockCount}) {}
};

TEST_F(OnlyTargetTest, DrainEndsAlthoughTheJournalReadBackStallsTheTarget) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extent(client));
    const DiskId target = find_other_disk();
    const store::Layout layout({.size_bytes = get_image(target).size_bytes});
    // Page 1 is the first that the disk has written since it opened.
    const BadSectors sector{.offset = store::get_copy_offset(layout, {0}, 1, 0)};
    cluster.inject_faults(get_slot(target), {.bad_sectors = sector});
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    // This ends before the first scrub pass is due.
    co_await sleep_for(6 * kDelay);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    EXPECT_FALSE(map.find_disk(target)->is_slow);
    // The large request and the read of the page; the urgent scrub finds the page repaired.
    EXPECT_EQ(EVAC_CO_TRY(co_await count_read_errors(client)), 2);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::bad_sector_test
