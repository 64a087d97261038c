#include "simulation/scripted_extent.h"

namespace evac::simulation {
namespace {

constexpr Duration kDelay = BadSectors().delay;

/// One extent of 4 MiB on hard disks, in which block i is filled with i + 1.
class BadSectorTest : public ScriptedExtentTest {
 protected:
  static constexpr uint8_t kBlockCount = 64;

  BadSectorTest()
      : ScriptedExtentTest({.disk_model = DiskModel::nearline, .extent_blocks = kBlockCount}) {}

  Task<Result<void>> fill_extent(VolumeClient& client) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id,
              0};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint8_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(index + 1)));
    }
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

}  // namespace
}  // namespace evac::simulation
