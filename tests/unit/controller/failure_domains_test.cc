#include "controller/services/placement_status.h"
#include "support/fleet_fixture.h"

namespace evac::failure_domains_test {
namespace {

class FailureDomainsTest : public FleetFixture {
 protected:
  const FailureDomains::Batch& get_batch(uint32_t number) const {
    return fleet.get_domains().get_batch(DiskId{number});
  }

  std::optional<CheckSeverity> find_severity(const std::string& code) const {
    std::vector<HealthCheck> checks;
    check_placement(fleet, get_map(), {.batches = summarize_batches(fleet, get_map())}, checks);
    const auto check = std::ranges::find(checks, code, &HealthCheck::code);
    return check != checks.end() ? std::optional(check->severity) : std::nullopt;
  }
};

TEST_F(FailureDomainsTest, CopyLimitFollowsShareOfCapacity) {
  add_disks(2, "A");
  add_disks(4, "B");
  EXPECT_EQ(get_batch(1).copy_limit, 1U);
  EXPECT_EQ(get_batch(3).copy_limit, 2U);
  add_disks(1, "B");
  EXPECT_EQ(get_batch(3).copy_limit, 3U);
  EXPECT_EQ(find_severity("uniform_fleet"), CheckSeverity::info);
}

TEST_F(FailureDomainsTest, SuspectCapacityCountsInNoShare) {
  for (const char* firmware : {"A", "B", "C"}) add_disks(3, firmware);
  flag_disk(1);
  EXPECT_FALSE(get_batch(1).is_suspect);
  EXPECT_EQ(get_batch(4).copy_limit, 1U);
  flag_disk(2);
  EXPECT_TRUE(get_batch(1).is_suspect);
  EXPECT_EQ(get_batch(4).copy_limit, 2U);
}

TEST_F(FailureDomainsTest, SuspicionOutlastsRemovalForThirtyDays) {
  for (const char* firmware : {"A", "B"}) add_disks(4, firmware);
  const auto remove_disks = [&](Duration age) {
    for (const uint32_t number : {1, 2}) {
      change_disk(number, [&](DiskRecord& record) {
        record.presence = DiskPresence::removed;
        record.incident_time = get_wall_time() - age;
      });
    }
  };
  remove_disks(29 * 24h);
  EXPECT_TRUE(get_batch(3).is_suspect);
  remove_disks(31 * 24h);
  EXPECT_FALSE(get_batch(3).is_suspect);
}

TEST_F(FailureDomainsTest, LossOfWholeServersMakesNoBatchSuspect) {
  for (int server = 0; server < 12; ++server) {
    for (const char* firmware : {"A", "B", "C"}) add_disk(server, server / 4, firmware);
  }
  for (uint32_t number = 1; number <= 12; ++number) set_presence(number, DiskPresence::failed);
  EXPECT_EQ(find_severity("suspect_batch"), std::nullopt);
}

TEST_F(FailureDomainsTest, CensusFollowsFirmwareAndRackChanges) {
  add_disks(2, "A");
  add_disks(2, "B");
  add_extents(make_set(1, 2, 3), 20);
  EXPECT_EQ(summarize_batches(fleet, get_map())[0].extents_with_two_copies, 20U);
  change_disk(3, [](DiskRecord& record) { record.firmware = "A"; });
  const BatchStatus batch = summarize_batches(fleet, get_map())[0];
  EXPECT_EQ(batch.extents_with_two_copies, 0U);
  EXPECT_EQ(batch.bytes_with_all_copies, 20 * kMiB);

  EXPECT_EQ(find_severity("shared_rack"), std::nullopt);
  change_disk(3, [](DiskRecord& record) { record.rack = "rack-1"; });
  EXPECT_EQ(find_severity("shared_rack"), CheckSeverity::degraded);
}

TEST_F(FailureDomainsTest, ReportsTooLittleSpaceForADrainAndThenForWrites) {
  for (const char* firmware : {"A", "B", "C", "D"}) add_disks(1, firmware);
  const auto fill_disks = [&](uint64_t byte_count) {
    for (const uint32_t number : {1, 2, 3, 4}) set_used_bytes(number, byte_count);
  };
  fill_disks(60 * kMiB);
  EXPECT_EQ(find_severity("batch_cannot_drain"), std::nullopt);
  fill_disks(61 * kMiB);
  EXPECT_EQ(find_severity("batch_cannot_drain"), CheckSeverity::info);
  EXPECT_EQ(find_severity("cluster_full"), std::nullopt);
  for (const uint32_t number : {1, 2}) set_used_bytes(number, 87 * kMiB);
  EXPECT_EQ(find_severity("cluster_full"), CheckSeverity::degraded);
}

}  // namespace
}  // namespace evac::failure_domains_test
