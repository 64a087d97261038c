#include "controller/services/log_dependents.h"

#include <gtest/gtest.h>

#include "support/fleet_fixture.h"

namespace evac::log_dependents_test {
namespace {

/// Disks 1 to 3 hold an extent. Disk 4 is an empty host of the write log in the server of disk 1,
/// and is a flash device if the parameter is true.
class LogDependentsTest : public FleetFixture, public testing::WithParamInterface<bool> {
 protected:
  LogDependentsTest() {
    add_disks(3);
    add_disk(1, 1);
    for (uint32_t number = 1; number <= 4; ++number) {
      change_disk(number, [](DiskRecord& record) { record.uuid = get_random().draw_uuid(); });
    }
    change_disk(4, [](DiskRecord& record) { record.is_log_device = GetParam(); });
    add_extents(make_set(1, 2, 3));
    flag_disk(4);
    report_bound_disks({});
  }

  FleetDisk& get_disk(uint32_t number) { return fleet.get_disk(DiskId{number}); }

  void report_bound_disks(const std::vector<uint32_t>& numbers) {
    std::vector<uint32_t> tags;
    tags.reserve(numbers.size());
    for (const uint32_t number : numbers)
      tags.push_back(get_disk_tag(get_disk(number).record.uuid));
    get_disk(4).report.log = {
        .is_ring_released = true, .ring_bytes = kMiB, .bound_disk_tags = tags};
  }

  /// Returns nothing if the host can be removed.
  std::optional<ErrorCode> get_removal_error() {
    const LogDependents dependents(fleet, get_map());
    const Result<void> result = dependents.check_host_removal(get_disk(4));
    EXPECT_EQ(dependents.is_host_needed(get_disk(4)),
              !result && result.error().code == ErrorCode::conflict);
    return result ? std::nullopt : std::optional(result.error().code);
  }
};

TEST_P(LogDependentsTest, RingWithFramesOfOfflineOrFailedDiskIsNeeded) {
  for (const DiskPresence presence : {DiskPresence::offline, DiskPresence::failed}) {
    set_presence(1, presence);
    report_bound_disks({1});
    EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
    report_bound_disks({});
    EXPECT_EQ(get_removal_error(), std::nullopt);
  }
}

TEST_P(LogDependentsTest, UnreadRingIsNeededByEachAbsentDiskOfItsServer) {
  get_disk(4).report.log.bound_disk_tags.reset();
  set_presence(2, DiskPresence::offline);
  EXPECT_EQ(get_removal_error(), std::nullopt);
  set_presence(1, DiskPresence::failed);
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
}

TEST_P(LogDependentsTest, FailedHostIsNeededUntilTheDisksOfItsServerHaveReported) {
  set_presence(4, DiskPresence::failed);
  EXPECT_EQ(get_removal_error(), std::nullopt);
  // A registration resets the report, and makes the disk available before its first heartbeat.
  change_disk(1, [](DiskRecord& record) { record.shard_instance = get_random().draw_uuid(); });
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
  set_presence(1, DiskPresence::offline);
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
}

TEST_P(LogDependentsTest, RingFromAnotherServerIsNeededUntilItsDiskRunsWithoutIt) {
  report_bound_disks({2});
  EXPECT_EQ(get_removal_error(), std::nullopt);
  get_disk(2).report.log.missing_hosts = {get_disk(4).record.uuid};
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
  get_disk(2).report.log.missing_hosts.clear();
  set_presence(2, DiskPresence::offline);
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
}

TEST_P(LogDependentsTest, RemovalWaitsForRunningDiskToUnbind) {
  get_disk(4).report.log = {.ring_bytes = kMiB};
  EXPECT_EQ(get_removal_error(), ErrorCode::retry);
  report_bound_disks({1});
  EXPECT_EQ(get_removal_error(), ErrorCode::retry);
}

TEST_P(LogDependentsTest, FailedDiskThatHasReportedNoRingIsNotNeeded) {
  set_presence(1, DiskPresence::offline);
  set_presence(4, DiskPresence::failed);
  get_disk(4).report.log = {};
  EXPECT_EQ(get_removal_error(), std::nullopt);
  get_disk(4).report = {};
  EXPECT_EQ(get_removal_error(), ErrorCode::conflict);
}

TEST_P(LogDependentsTest, DiskWithoutCopiesNeedsNoRing) {
  add_disk(1, 1);
  set_presence(5, DiskPresence::failed);
  report_bound_disks({5});
  EXPECT_EQ(get_removal_error(), std::nullopt);
  set_presence(4, DiskPresence::failed);
  EXPECT_EQ(get_removal_error(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(HardDiskAndFlash, LogDependentsTest, testing::Bool());

}  // namespace
}  // namespace evac::log_dependents_test
