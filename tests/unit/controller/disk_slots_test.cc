#include <gtest/gtest.h>

#include "controller/fleet/drive_reuse.h"

namespace evac::disk_slots_test {
namespace {

DiskSummary make_disk(std::string server, std::string slot, DiskPresence presence) {
  return {.record = {.server = std::move(server), .presence = presence, .slot = std::move(slot)}};
}

TEST(DiskSlotsTest, FailedDiskKeepsItsSlotUntilAnotherDiskOfItsServerHasIt) {
  std::vector disks = {
      make_disk("a", "1", DiskPresence::failed), make_disk("b", "1", DiskPresence::failed),
      make_disk("a", "2", DiskPresence::failed), make_disk("a", "1", DiskPresence::online)};
  mark_reused_drives(disks);
  EXPECT_EQ(disks[0].record.slot, "");
  EXPECT_EQ(disks[1].record.slot, "1");
  EXPECT_EQ(disks[2].record.slot, "2");
  EXPECT_EQ(disks[3].record.slot, "1");
}

TEST(DiskSlotsTest, LostDiskNamesTheDiskThatHasItsDriveOrLocation) {
  const auto find_successor = [](DiskRecord lost) {
    lost.presence = DiskPresence::failed;
    const DiskRecord working{
        .id = DiskId{2}, .server = "a", .path = "/dev/sdb", .serial = "S1", .slot = "1"};
    std::vector<DiskSummary> disks = {{lost}, {working}};
    mark_reused_drives(disks);
    EXPECT_EQ(disks[1].successor, DiskId::none);
    return disks[0].successor;
  };
  EXPECT_EQ(find_successor({.server = "b", .serial = "S1"}), DiskId{2});
  EXPECT_EQ(find_successor({.server = "a", .serial = "S0", .slot = "1"}), DiskId{2});
  EXPECT_EQ(find_successor({.server = "a", .path = "/dev/sdb"}), DiskId{2});
  EXPECT_EQ(find_successor({.server = "a", .path = "/dev/sdb", .serial = "S0"}), DiskId::none);
  EXPECT_EQ(find_successor({.server = "b", .path = "/dev/sdb"}), DiskId::none);
}

}  // namespace
}  // namespace evac::disk_slots_test
