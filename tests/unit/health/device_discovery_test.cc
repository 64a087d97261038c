#include "disk/health/device_discovery.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "disk/health/drive_label.h"
#include "support/temporary_directory.h"

namespace evac::device_discovery_test {
namespace {

using namespace std::string_view_literals;
using nlohmann::json;
using testing::ElementsAre;
using testing::Pair;

json make_drive(const std::string& name, const json& fields = json::object()) {
  json drive = {{"path", "/dev/" + name},
                {"type", "disk"},
                {"size", 20'000'588'955'648},
                {"ro", false},
                {"rm", false},
                {"subsystems", "block:scsi:pci"},
                {"mountpoint", nullptr}};
  drive.update(fields);
  return drive;
}

std::vector<std::pair<std::string, std::string>> list_refusals(const std::vector<json>& drives,
                                                               bool is_named) {
  const auto devices = parse_block_devices(json{{"blockdevices", drives}}.dump(), is_named);
  std::vector<std::pair<std::string, std::string>> refusals;
  for (const DiscoveredDevice& device : devices.value())
    refusals.emplace_back(device.path, device.refusal);
  return refusals;
}

json make_child(const std::string& name, const std::string& type) {
  return {{"children", {make_drive(name, {{"type", type}})}}};
}

TEST(DeviceDiscoveryTest, RefusesDrivesThatMayBeInUse) {
  EXPECT_THAT(
      list_refusals({make_drive("sda"), make_drive("sdb", {{"mountpoint", "/srv"}}),
                     make_drive("sdc", make_child("sdc1", "part")),
                     make_drive("sdd", make_child("md0", "raid1")),
                     make_drive("sde", {{"fstype", "zfs_member"}}),
                     make_drive("sdf", {{"pttype", "gpt"}}), make_drive("sdg", {{"ro", true}})},
                    false),
      ElementsAre(Pair("/dev/sda", ""), Pair("/dev/sdb", "mounted at /srv"),
                  Pair("/dev/sdc", "partitioned"), Pair("/dev/sdd", "held by /dev/md0"),
                  Pair("/dev/sde", "has a signature of type=zfs_member"),
                  Pair("/dev/sdf", "has a signature of type=gpt"), Pair("/dev/sdg", "read-only")));
}

TEST(DeviceDiscoveryTest, RefusesDriveWithoutRandomWritesEvenIfNamed) {
  EXPECT_THAT(list_refusals({make_drive("sda", {{"zoned", "host-managed"}}),
                             make_drive("sdb", {{"zoned", "host-aware"}})},
                            true),
              ElementsAre(Pair("/dev/sda", "has host-managed zones"), Pair("/dev/sdb", "")));
}

TEST(DeviceDiscoveryTest, UsesRemoteRemovableAndVirtualDevicesOnlyIfNamed) {
  const std::vector<json> drives = {
      make_drive("sda", {{"tran", "iscsi"}}), make_drive("sdb", {{"rm", true}}),
      make_drive("nbd0", {{"subsystems", "block"}}), make_drive("loop0", {{"type", "loop"}})};
  EXPECT_THAT(list_refusals(drives, false),
              ElementsAre(Pair("/dev/sda", testing::StartsWith("remote")),
                          Pair("/dev/sdb", testing::StartsWith("removable"))));
  EXPECT_THAT(list_refusals(drives, true),
              testing::AllOf(testing::SizeIs(4), testing::Each(Pair(testing::_, ""))));
}

TEST(DeviceDiscoveryTest, ListsMultipathDriveOnce) {
  const json child = make_child("mapper/mpatha", "mpath");
  EXPECT_THAT(list_refusals({make_drive("sda", child), make_drive("sdb", child)}, false),
              ElementsAre(Pair("/dev/mapper/mpatha", "")));
}

TEST(DeviceDiscoveryTest, FailsOnUnexpectedOutput) {
  EXPECT_FALSE(parse_block_devices("", false));
  EXPECT_FALSE(parse_block_devices(R"({"blockdevices": [{"type": "disk", "size": 1}]})", false));
}

using DriveLabelTest = TemporaryDirectoryTest;

TEST_F(DriveLabelTest, ReadsSerialAndEnclosureSlotOfScsiDrive) {
  write_file("block/sda/device/vpd_pg80", "\0\x80\0\x30    ZL2ABC\x1b\0"sv);
  write_file("enclosure/Slot 07/status", "OK\n");
  write_file("enclosure/id", "0x500304801f2a\n");
  std::filesystem::create_directory_symlink(
      directory / "enclosure/Slot 07", directory / "block/sda/device/enclosure_device:Slot 07");
  const DriveLabel label = read_drive_label("sda", directory);
  EXPECT_EQ(label.serial, "ZL2ABC");
  EXPECT_EQ(label.slot, "0x500304801f2a/Slot 07");
}

TEST_F(DriveLabelTest, ReadsSerialAndPciSlotOfNvmeDrive) {
  write_file("block/nvme0n1/device/serial", "S4EV123     \n");
  write_file("block/nvme0n1/device/address", "0000:3b:00.0\n");
  write_file("bus/pci/slots/4/address", "0000:3a:00\n");
  write_file("bus/pci/slots/5/address", "0000:3b:00\n");
  const DriveLabel label = read_drive_label("nvme0n1", directory);
  EXPECT_EQ(label.serial, "S4EV123");
  EXPECT_EQ(label.slot, "pci/5");
  EXPECT_EQ(read_drive_label("absent", directory).serial, "");
}

TEST_F(DriveLabelTest, TellsPathsOfOneDriveFromItsParts) {
  for (const std::string name : {"sda", "sdb"}) {
    write_file("class/block/" + name + "/device/wwid", "naa.5000c5001\n");
  }
  write_file("class/block/sdc/device/wwid", "naa.5000c5002\n");
  write_file("class/block/sda/sda1/partition", "1\n");
  std::filesystem::create_directory_symlink("sda/sda1", directory / "class/block/sda1");
  write_file("class/block/nvme0n1/nsid", "1\n");
  write_file("class/block/nvme0n2/nsid", "2\n");
  write_file("class/block/dm-0/slaves/sda", "");
  const auto find_part = [&](const std::string& name) { return find_drive_part(name, directory); };
  EXPECT_EQ(find_part("sda").value(), find_part("sdb"));
  EXPECT_NE(find_part("sda"), find_part("sdc"));
  EXPECT_NE(find_part("sda"), find_part("sda1"));
  EXPECT_NE(find_part("nvme0n1"), find_part("nvme0n2"));
  EXPECT_EQ(find_part("dm-0"), std::nullopt);
}

}  // namespace
}  // namespace evac::device_discovery_test
