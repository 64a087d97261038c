#include "controller/fleet/copy_rates.h"

#include <list>
#include <map>

#include "controller/moves/copy_progress.h"
#include "controller/moves/placement.h"
#include "controller/moves/source_choice.h"
#include "support/fleet_fixture.h"

namespace evac::copy_rates_test {
namespace {

class CopyRatesTest : public FleetFixture {
 protected:
  static constexpr uint32_t kDiskCount = 9;
  static constexpr uint64_t kRate = 4 * kMiB;
  static constexpr uint64_t kCopySize = 128 * kMiB;

  CopyRatesTest() { add_disks(kDiskCount); }

  void record_copy(uint32_t source, uint32_t target, uint64_t bytes_per_second) {
    fleet.get_copy_rates().record_progress(fleet.get_copy_endpoint(DiskId{source}),
                                           fleet.get_copy_endpoint(DiskId{target}),
                                           2 * bytes_per_second, 2s);
  }

  /// Runs copies between all pairs of disks, each at the rate of its slower end.
  void measure_fleet(std::map<uint32_t, uint64_t> slowdowns) {
    const auto disk_count = static_cast<uint32_t>(fleet.get_disks().size());
    for (int poll_count = 0; poll_count < 30; ++poll_count) {
      advance_time(2s);
      for (uint32_t source = 1; source <= disk_count; ++source) {
        for (uint32_t target = 1; target < source; ++target) {
          record_copy(source, target,
                      kRate / std::max({slowdowns[source], slowdowns[target], 1UL}));
        }
      }
    }
  }

  double get_slowdown(uint32_t number) const { return fleet.get_copy_slowdown(DiskId{number}); }

  /// Returns the number of 48 concurrent drains that take each disk as their target.
  std::map<uint32_t, int> count_targets() {
    std::list<MoveLedger::Reservation> copies;
    std::map<uint32_t, int> counts;
    while (copies.size() < 48) {
      const DiskId target = Placement(fleet, get_map()).choose_drain_set(entry, kMiB).back();
      copies.emplace_back(fleet.get_ledger(), DiskId{2}, target, kMiB);
      ++counts[std::to_underlying(target)];
    }
    return counts;
  }

  uint32_t select_source_number() const {
    return std::to_underlying(select_source(
        fleet, {kVolume, 0}, entry, {MoveKind::drain, 0, IoPriority::evacuation}, DiskId::none, 1));
  }

  /// Polls a copy from disk 2 for `duration`.
  void poll_copy(CopyProgress& progress, uint64_t bytes_per_second, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2s) {
      advance_time(2s);
      copied_bytes += 2 * bytes_per_second;
      progress.record_poll(DiskId{2}, copied_bytes);
    }
  }

  bool is_restart_faster(const CopyProgress& progress, uint64_t size_bytes = kCopySize,
                         DiskId new_target = DiskId::none) const {
    return progress.is_restart_faster(DiskId{2}, new_target, size_bytes - copied_bytes, size_bytes);
  }

  ExtentEntry entry{Epoch::first, make_set(1, 2, 3)};
  uint64_t copied_bytes = 0;
};

TEST_F(CopyRatesTest, MeasuresSlowdownOfEachServer) {
  measure_fleet({{4, 2}, {5, 8}});
  EXPECT_NEAR(get_slowdown(4), 2, 0.3);
  EXPECT_NEAR(get_slowdown(5), 8, 1);
  for (const uint32_t number : {1, 2, 3, 6, 7, 8, 9}) EXPECT_EQ(get_slowdown(number), 1);
}

TEST_F(CopyRatesTest, LastCopiesOfSlowServerDoNotMakeItsPeerSlow) {
  measure_fleet({{5, 8}});
  for (int poll_count = 0; poll_count < 60; ++poll_count) {
    advance_time(2s);
    record_copy(1, 5, kRate / 8);
  }
  EXPECT_EQ(get_slowdown(1), 1);
  EXPECT_GT(get_slowdown(5), 6);
}

TEST_F(CopyRatesTest, AtMostOneThirdOfServersIsSlow) {
  measure_fleet({{3, 2}, {4, 4}, {5, 8}, {6, 16}, {7, 32}, {8, 64}, {9, 128}});
  for (uint32_t number = 1; number <= kDiskCount; ++number) {
    EXPECT_EQ(get_slowdown(number) > 1, number > 6) << number;
  }
}

TEST_F(CopyRatesTest, HardDisksAreNotSlowBesideSolidStateDisks) {
  for (uint32_t number = 1; number <= 6; ++number) {
    change_disk(number, [](DiskRecord& record) { record.kind = DiskKind::ssd; });
  }
  measure_fleet({{1, 4}, {7, 10}, {8, 10}, {9, 10}});
  EXPECT_NEAR(get_slowdown(1), 4, 0.5);
  for (uint32_t number = 2; number <= kDiskCount; ++number) EXPECT_EQ(get_slowdown(number), 1);
}

TEST_F(CopyRatesTest, SlowServerWithoutCopiesIsTriedAgainGradually) {
  measure_fleet({{5, 8}});
  advance_time(15s);
  EXPECT_NEAR(get_slowdown(5), 8, 1);
  advance_time(30s);
  EXPECT_NEAR(get_slowdown(5), 2, 0.3);
  advance_time(15s);
  EXPECT_EQ(get_slowdown(5), 1);
  record_copy(1, 5, kRate);
  EXPECT_EQ(get_slowdown(5), 1);
}

TEST_F(CopyRatesTest, TargetsGetCopiesInProportionToTheirRates) {
  measure_fleet({{4, 2}});
  flag_disk(1);
  std::map<uint32_t, int> counts = count_targets();
  EXPECT_NEAR(counts[4], 4, 1);
  EXPECT_NEAR(counts[5], 9, 1);
}

TEST_F(CopyRatesTest, LastWavePrefersBusyDiskToIdleOneOfSlowServer) {
  measure_fleet({{2, 2}});
  const MoveLedger::Reservation first(fleet.get_ledger(), DiskId{8}, DiskId{3}, kMiB);
  const MoveLedger::Reservation second(fleet.get_ledger(), DiskId{8}, DiskId{3}, kMiB);
  flag_disk(1);
  EXPECT_EQ(select_source_number(), 2);
  fleet.get_ledger().set_last_wave(true);
  EXPECT_EQ(select_source_number(), 3);
}

TEST_F(CopyRatesTest, FlaggedDiskIsReadOnlyIfEveryHealthyMemberIsSlow) {
  flag_disk(1);
  fleet.get_ledger().set_last_wave(true);
  measure_fleet({{2, 8}});
  EXPECT_EQ(select_source_number(), 3);
  measure_fleet({{2, 8}, {3, 4}});
  EXPECT_EQ(select_source_number(), 1);
  fleet.get_ledger().set_last_wave(false);
  EXPECT_EQ(select_source_number(), 3);
}

TEST_F(CopyRatesTest, FlaggedDiskWithErrorOrAnotherCopyIsSpared) {
  flag_disk(1);
  fleet.get_ledger().set_last_wave(true);
  measure_fleet({{2, 8}, {3, 4}});
  {
    const MoveLedger::Reservation copy(fleet.get_ledger(), DiskId{1}, DiskId{9}, kMiB);
    EXPECT_EQ(select_source_number(), 3);
  }
  EXPECT_EQ(select_source_number(), 1);
  fleet.get_disk(DiskId{1}).report.statistics.faults.read_errors = 1;
  EXPECT_EQ(select_source_number(), 3);
}

TEST_F(CopyRatesTest, CopyLeavesSlowTargetOnlyWhileMuchIsLeft) {
  measure_fleet({{4, 2}, {5, 2}});
  CopyProgress progress(fleet, DiskId{4}, false);
  poll_copy(progress, kRate / 2, 2s);
  EXPECT_FALSE(is_restart_faster(progress));
  poll_copy(progress, kRate / 2, 6s);
  EXPECT_TRUE(is_restart_faster(progress));
  EXPECT_FALSE(is_restart_faster(progress, kCopySize, DiskId{5}));
  poll_copy(progress, kRate / 2, 24s);
  EXPECT_FALSE(is_restart_faster(progress));
}

TEST_F(CopyRatesTest, CopiesWithoutAnyProgressLeaveTheirServerAtSecondPoll) {
  measure_fleet({});
  add_disks(1);
  std::list<CopyProgress> copies;
  while (copies.size() < 10) copies.emplace_back(fleet, DiskId{kDiskCount + 1}, false);
  for (int poll_count = 1; poll_count <= 2; ++poll_count) {
    advance_time(2s);
    for (uint32_t index = 0; CopyProgress & copy : copies) {
      copy.record_poll(DiskId{1 + index++ % kDiskCount}, 0);
    }
    EXPECT_EQ(is_restart_faster(copies.front()), poll_count == 2);
  }
}

TEST_F(CopyRatesTest, CopyKeepsTargetIfItsSourceIsAsSlow) {
  measure_fleet({{2, 4}, {4, 4}});
  CopyProgress progress(fleet, DiskId{4}, false);
  poll_copy(progress, kRate / 4, 12s);
  EXPECT_FALSE(is_restart_faster(progress));
}

TEST_F(CopyRatesTest, LastCopyLeavesTargetThatHasBecomeSlowOnceFleetIsIdle) {
  measure_fleet({{4, 4}});
  std::list<MoveLedger::Reservation> copies;
  while (copies.size() < 32) copies.emplace_back(fleet.get_ledger(), DiskId{8}, DiskId{9}, kMiB);
  CopyProgress progress(fleet, DiskId{4}, false);
  poll_copy(progress, 10 * kRate, 2s);
  poll_copy(progress, kRate / 4, 12s);
  EXPECT_FALSE(is_restart_faster(progress));
  while (copies.size() > 1) copies.pop_back();
  // No copy has shown yet that an idle server is any faster.
  EXPECT_FALSE(is_restart_faster(progress));
  fleet.get_copy_rates().record_whole_copy(DiskKind::hdd, 6 * kRate);
  EXPECT_TRUE(is_restart_faster(progress));
}

TEST_F(CopyRatesTest, FastCopyStaysOnSlowServer) {
  measure_fleet({{4, 8}});
  CopyProgress progress(fleet, DiskId{4}, false);
  poll_copy(progress, kRate, 6s);
  EXPECT_FALSE(is_restart_faster(progress));
}

TEST_F(CopyRatesTest, StuckCopyLeavesFastServerUnlessItsRestartIsLong) {
  measure_fleet({});
  CopyProgress progress(fleet, DiskId{4}, false);
  poll_copy(progress, kRate, 8s);
  poll_copy(progress, 0, 6s);
  EXPECT_FALSE(is_restart_faster(progress));
  poll_copy(progress, 0, 10s);
  EXPECT_TRUE(is_restart_faster(progress));
  EXPECT_FALSE(is_restart_faster(progress, kGiB));
}

TEST_F(CopyRatesTest, PairOfFlaggedCopiesIsReplacedAtOnceOnlyWithSpareRoom) {
  flag_disk(1);
  flag_disk(2);
  const auto count_flagged_members = [&](bool replaces_pair) {
    const Placement placement(fleet, get_map());
    return placement.count_violations(placement.choose_drain_set(
        entry, kMiB, DiskId::none, replaces_pair))[Constraint::flagged_disk];
  };
  EXPECT_EQ(count_flagged_members(false), 1);
  EXPECT_EQ(count_flagged_members(true), 0);
  for (uint32_t number = 4; number <= kDiskCount; ++number) set_used_bytes(number, 76 * kMiB);
  EXPECT_EQ(count_flagged_members(true), 1);
}

TEST_F(CopyRatesTest, BothTargetsContinueAfterClientHasCancelledTransition) {
  flag_disk(1);
  flag_disk(2);
  entry = entry.start_transition(make_set(3, 4, 5)).start_transition(entry.current);
  const MoveLedger::Reservation copy(fleet.get_ledger(), DiskId{4}, DiskId{5}, kMiB);
  EXPECT_EQ(Placement(fleet, get_map()).choose_drain_set(entry, kMiB, DiskId::none, true),
            make_set(3, 4, 5));
}

}  // namespace
}  // namespace evac::copy_rates_test
