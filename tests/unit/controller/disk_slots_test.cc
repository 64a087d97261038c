#include <gtest/gtest.h>

#include "controller/services/admin_service.h"

namespace evac::disk_slots_test {
namespace {

DiskSummary make_disk(std::string server, std::string slot, DiskPresence presence) {
  return {.record = {.server = std::move(server), .presence = presence, .slot = std::move(slot)}};
}

TEST(DiskSlotsTest, FailedDiskKeepsItsSlotUntilAnotherDiskOfItsServerHasIt) {
  std::vector disks = {
      make_disk("a", "1", DiskPresence::failed), make_disk("b", "1", DiskPresence::failed),
      make_disk("a", "2", DiskPresence::failed), make_disk("a", "1", DiskPresence::online)};
  clear_reused_slots(disks);
  EXPECT_EQ(disks[0].record.slot, "");
  EXPECT_EQ(disks[1].record.slot, "1");
  EXPECT_EQ(disks[2].record.slot, "2");
  EXPECT_EQ(disks[3].record.slot, "1");
}

}  // namespace
}  // namespace evac::disk_slots_test
