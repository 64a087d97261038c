#include <gmock/gmock.h>

#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::unrecorded_volume_test {
namespace {

/// The disks have no space for the record of the striped volume `name`.
class UnrecordedVolumeTest : public MapRecoveryTest {
 protected:
  static constexpr uint32_t kStripeWidth = 4;

  UnrecordedVolumeTest() : MapRecoveryTest({.server_count = 4, .extent_blocks = kExtentBlocks}) {}

  /// The command reports a record that the disks cannot store, but the volume exists.
  Task<VolumeId> create_volume_in_map(CreateVolumeRequest request) {
    if (const auto result = co_await call_controller(request); !result) {
      EXPECT_THAT(result.error().message, testing::HasSubstr("cannot store it"));
    }
    co_return load_map().find_volume(request.name)->id;
  }

  /// Only the last server stores the record.
  Task<Result<void>> create_unrecorded_volume() {
    const std::vector<Machine*> last_server = {&cluster.get_servers().back()};
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, last_server));
    for (size_t index = 0; index < 700; ++index) {
      co_await create_volume_in_map(
          {fmt::format("{:0128}", index), kBlockSize, false, get_random().draw_uuid()});
    }
    EVAC_CO_TRY(co_await change_disks(DiskAction::undrain, last_server));
    const CreateVolumeRequest creation{
        name, kStripeWidth * kExtentSize, false, get_random().draw_uuid(), kStripeWidth, 1};
    id = co_await create_volume_in_map(creation);
    co_return co_await fill_volume(name, 1, kStripeWidth);
  }

  std::string name = std::string(128, 's');
  VolumeId id = VolumeId::none;
};

TEST_F(UnrecordedVolumeTest, IsNotServedUntilADiskReturnsWithItsRecord) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_unrecorded_volume());
    const std::vector<Machine*> absent = {&cluster.get_servers().back()};
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    const auto counts = co_await count_values(fmt::format("recovered-{}", id), 1);
    EXPECT_THAT(counts ? "" : counts.error().message, testing::HasSubstr("stripes"));
    co_await start_servers(absent);
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value(name, 1, kStripeWidth);
  });
}

TEST_F(UnrecordedVolumeTest, TakesItsRecordFromABackup) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_unrecorded_volume());
    const MapBackup backup = EVAC_CO_TRY(co_await call_controller(BackupMapRequest{}));
    cluster.get_servers().back().stop_process(StopKind::kill);
    replace_map();
    EVAC_CO_TRY(co_await call_controller(RestoreMapRequest{backup}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_return co_await expect_value(name, 1, kStripeWidth);
  });
}

}  // namespace
}  // namespace evac::simulation::unrecorded_volume_test
