#include <gmock/gmock.h>

#include "simulation/snapshot_fixture.h"

namespace evac::simulation::record_space_test {
namespace {

using testing::HasSubstr;

/// The records of volumes fill the record space of all disks.
class RecordSpaceTest : public SnapshotFixture {
 protected:
  Task<Result<void>> create_history() {
    filler_id_ = EVAC_CO_TRY(co_await create_filled_volume("filler", 1)).id;
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    EVAC_CO_TRY(co_await take_snapshot("scans", "first"));
    co_return co_await fill_volume("scans", 2, kExtentCount);
  }

  /// Stands for the snapshots of many volumes, without the admission of the controllers.
  Task<Result<void>> resize_filler_record(size_t size) {
    VolumeRecord volume = load_record("filler");
    volume.mirror.progress.last_error.assign(size, 'x');
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(filler_id_), volume)));
    co_await sleep_for(1s);
    co_return {};
  }

  /// Grows the record of "filler" in steps, until the disks have evicted all entries and refuse it.
  Task<Result<void>> fill_record_space() {
    for (size_t size = 0; size <= 128 * kKiB; size += kKiB) {
      EVAC_CO_TRY(co_await resize_filler_record(size));
    }
    co_return co_await expect_check("map_not_on_disks");
  }

  VolumeId filler_id_ = VolumeId::none;
};

TEST_F(RecordSpaceTest, CommandFailsUntilTheDisksStoreItsRecord) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await fill_record_space());
    const GrowVolumeRequest growth{filler_id_, (kExtentCount + 1) * kExtentSize};
    const auto refused = co_await call_controller(growth);
    EXPECT_THAT(refused ? "" : refused.error().message, HasSubstr("cannot store it"));
    EVAC_CO_TRY(co_await resize_filler_record(0));
    EVAC_CO_TRY(co_await call_controller(growth));
    co_return {};
  });
}

TEST_F(RecordSpaceTest, SnapshotIsRefusedButAnotherCanBeDeleted) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await fill_record_space());
    const auto refused = co_await take_snapshot("scans", "second");
    EXPECT_THAT(refused ? "" : refused.error().message, HasSubstr("too little space"));
    EXPECT_THAT(list_snapshot_names("scans"), testing::ElementsAre("first"));
    EVAC_CO_TRY(
        co_await call_controller(DeleteSnapshotsRequest{refer_to_snapshot("scans", "first")}));
    EVAC_CO_TRY(co_await resize_filler_record(0));
    EVAC_CO_TRY(co_await take_snapshot("scans", "second"));
    co_return {};
  });
}

TEST_F(RecordSpaceTest, EvictedEntriesDamageNoSnapshot) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await fill_record_space());
    EVAC_CO_TRY(co_await resize_filler_record(256 * kKiB));
    stop_running_servers();
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_return co_await expect_value("scans/first", 1);
  });
}

TEST_F(RecordSpaceTest, BackupSuppliesTheRecordThatNoDiskHadSpaceFor) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_history());
    EVAC_CO_TRY(co_await fill_record_space());
    const MapBackup backup = EVAC_CO_TRY(co_await call_controller(BackupMapRequest{}));
    const size_t expected_size = load_record("filler").mirror.progress.last_error.size();
    replace_map();
    EVAC_CO_TRY(co_await call_controller(RestoreMapRequest{backup}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_record("filler").mirror.progress.last_error.size(), expected_size);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::record_space_test
