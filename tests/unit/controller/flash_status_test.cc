#include "controller/services/flash_status.h"

#include <gmock/gmock.h>

#include "support/fleet_fixture.h"

namespace evac::flash_status_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One server with the data disk 1 and the flash device 2.
class FlashStatusTest : public FleetFixture {
 protected:
  FlashStatusTest() {
    add_disk(1, 1);
    add_disk(1, 1);
    change_disk(2, [](DiskRecord& record) { record.is_log_device = true; });
    get_device().report.log = {.is_ring_active = true, .ring_bytes = kMiB};
  }

  FleetDisk& get_device() { return fleet.get_disk(DiskId{2}); }

  std::vector<std::string> list_check_codes() const {
    std::vector<HealthCheck> checks;
    check_flash_devices(fleet, checks);
    std::vector<std::string> codes;
    std::ranges::transform(checks, std::back_inserter(codes), &HealthCheck::code);
    return codes;
  }
};

TEST_F(FlashStatusTest, ReportsWearFromNinetyPercent) {
  get_device().report.health = HealthSample{.used_endurance_percent = 89};
  EXPECT_THAT(list_check_codes(), IsEmpty());
  get_device().report.health = HealthSample{.used_endurance_percent = 90};
  EXPECT_THAT(list_check_codes(), ElementsAre("flash_worn"));
}

TEST_F(FlashStatusTest, ReportsPlaintextDeviceOnlyBesideEncryptedDisk) {
  EXPECT_THAT(list_check_codes(), IsEmpty());
  change_disk(1, [](DiskRecord& record) { record.key_id = get_random().draw_uuid(); });
  EXPECT_THAT(list_check_codes(), ElementsAre("flash_plaintext"));
}

TEST_F(FlashStatusTest, ReportsOfflineDeviceOnlyWhileItsServerRuns) {
  set_presence(2, DiskPresence::offline);
  EXPECT_THAT(list_check_codes(), ElementsAre("flash_stalled"));
  set_presence(1, DiskPresence::offline);
  EXPECT_THAT(list_check_codes(), IsEmpty());
}

TEST_F(FlashStatusTest, RefusesRemovalUntilRunningServerHasReleasedRing) {
  flag_disk(2);
  EXPECT_FALSE(check_flash_removal(fleet, get_device()));
  get_device().report.log.is_ring_released = true;
  EXPECT_TRUE(check_flash_removal(fleet, get_device()));
  set_presence(2, DiskPresence::offline);
  EXPECT_FALSE(check_flash_removal(fleet, get_device()));
  set_presence(2, DiskPresence::failed);
  EXPECT_TRUE(check_flash_removal(fleet, get_device()));
}

}  // namespace
}  // namespace evac::flash_status_test
