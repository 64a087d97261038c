// Directed tests of copies on links that are slower than the disks.

#include "simulation/scripted_cluster.h"
#include "support/expected_failure.h"

namespace evac::simulation::copy_priority_test {
namespace {

class CopyPriorityTest : public ScriptedClusterTest {
 protected:
  static constexpr uint64_t kVolumeSize = 128 * kMiB;

  /// The moves of all extents of one disk run at once, and wait for the links.
  CopyPriorityTest()
      : ScriptedClusterTest(
            {.disk_size = 256 * kMiB, .disk_model = DiskModel::hdd, .extent_blocks = 16}) {}

  Task<Result<std::shared_ptr<Volume>>> fill_volume_and_cap_links(VolumeClient& client,
                                                                  double bytes_per_second = 8e6) {
    EVAC_CO_TRY(co_await create_volume(client, "volume", kVolumeSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t offset = 0; offset < kVolumeSize; offset += kBlockSize) {
      EVAC_CO_TRY(co_await volume->write(offset, make_block(1)));
    }
    for (const Machine& server : cluster.get_servers()) {
      fabric.limit_bandwidth(server.get_host(), bytes_per_second);
    }
    co_return volume;
  }

  Task<void> read_repeatedly(std::shared_ptr<Volume> volume) {
    while (true) {
      const TimePoint start_time = get_now();
      EXPECT_TRUE(co_await volume->read(0, kBlockSize));
      longest_read = std::max(longest_read, get_now() - start_time);
      co_await sleep_for(10ms);
    }
  }

  /// Returns the number of extents with a copy on both disks.
  size_t count_shared_extents(DiskId first, DiskId second) const {
    return std::ranges::count_if(map.get_disk_extents(first), [&](ExtentId extent) {
      const ReplicaSet current = map.find_entry(extent)->current;
      return contains_disk(current, first) && contains_disk(current, second);
    });
  }

  Duration longest_read{};
};

struct OvertakingCase {
  double link_bytes_per_second;
  /// For the median of the runs.
  Duration time_limit;
  size_t minimum_overtaken_count;
  /// For every run.
  Duration target_time;
};

struct OvertakingFigures {
  Duration time{};
  size_t overtaken_count = 0;
  double drain_time_share = 0;
};

/// A cluster for one of the runs of an OvertakingTest.
class OvertakingRun : public CopyPriorityTest {
 public:
  OvertakingFigures measure_overtaking(double link_bytes_per_second, Duration start_delay);

 private:
  void TestBody() override {}
};

OvertakingFigures OvertakingRun::measure_overtaking(double link_bytes_per_second,
                                                    Duration start_delay) {
  OvertakingFigures figures;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    const auto volume =
        EVAC_CO_TRY(co_await fill_volume_and_cap_links(client, link_bytes_per_second));
    TaskScope load;
    load.spawn(read_repeatedly(volume));
    co_await sleep_for(kStartTime + start_delay);

    const DiskId first = map.get_disks().begin()->first;
    const DiskId second = std::next(map.get_disks().begin())->first;
    // A drain starts with its commit, and the command returns only once disks have stored it.
    const auto send_drain = [&](DiskId disk) -> Task<void> {
      const auto result = co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {disk}});
      EXPECT_TRUE(result);
    };
    TaskScope commands;
    const auto start_drain = [&](DiskId disk) -> Task<void> {
      commands.spawn(send_drain(disk));
      while (!map.find_disk(disk)->is_flagged()) co_await sleep_for(100us);
    };
    co_await start_drain(first);
    co_await sleep_for(300ms);
    EXPECT_GE(count_shared_extents(first, second), 10);

    co_await start_drain(second);
    const TimePoint start_time = get_now();
    while (count_shared_extents(first, second) > 0) co_await sleep_for(10ms);
    figures.time = get_now() - start_time;
    figures.overtaken_count = map.get_disk_extents(first).size();

    // Without overtaking, the last extent at risk would end close to the whole drain.
    for (const DiskId disk : {first, second}) {
      while (!map.get_disk_extents(disk).empty()) co_await sleep_for(10ms);
    }
    figures.drain_time_share = to_seconds(figures.time) / to_seconds(get_now() - start_time);
    co_return {};
  });
  return figures;
}

using OvertakingTest = testing::TestWithParam<OvertakingCase>;

TEST_P(OvertakingTest, RunningMoveOvertakesOthersWhenItsExtentIsAtRisk) {
  // A shift of 1 ms changes the figures of one run by tens of percent.
  std::array<OvertakingFigures, 9> runs;
  for (Duration start_delay{}; OvertakingFigures & figures : runs) {
    figures = OvertakingRun().measure_overtaking(GetParam().link_bytes_per_second, start_delay);
    start_delay += 1ms;
  }
  const auto get_median = [&](auto field) {
    std::ranges::sort(runs, {}, field);
    return runs[runs.size() / 2].*field;
  };
  EXPECT_LE(get_median(&OvertakingFigures::time) / 1ms, GetParam().time_limit / 1ms);
  EXPECT_GE(get_median(&OvertakingFigures::overtaken_count), GetParam().minimum_overtaken_count);
  EXPECT_LE(get_median(&OvertakingFigures::drain_time_share), 0.6);
  const auto is_on_target = [&](const OvertakingFigures& figures) {
    return figures.time <= GetParam().target_time && figures.overtaken_count >= 20;
  };
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(std::ranges::all_of(runs, is_on_target)));
}

// The busiest source supplies 12 MiB of extents at risk, which take the slower link 1.6 s.
INSTANTIATE_TEST_SUITE_P(Links, OvertakingTest,
                         testing::Values(OvertakingCase{8e6, 7s, 20, 5s},
                                         OvertakingCase{40e6, 2s, 16, 1s}));

TEST_F(CopyPriorityTest, RepairOnFullLinksStallsNoReadAndLosesNoHeartbeat) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fill_volume_and_cap_links(client));
    const DiskId lost = map.get_disks().begin()->first;
    get_server(lost).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    TaskScope load;
    load.spawn(read_repeatedly(volume));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {lost}}));
    const TimePoint start_time = get_now();
    while (!map.get_disk_extents(lost).empty()) {
      co_await sleep_for(10ms);
      for (const auto& [id, disk] : map.get_disks()) EXPECT_EQ(disk.is_online(), id != lost);
    }
    // The five links need 1.7 s for the repair, and the disk and a link 17 ms for a read.
    EXPECT_LT(get_now() - start_time, 7s);
    EXPECT_KNOWN_FAILURE(EXPECT_LT((get_now() - start_time) / 1ms, 4000));
    EXPECT_LT(longest_read, 100ms);
    co_return {};
  });
}

/// Three of the six disks are flagged, so the other three are the only targets.
class CopyYieldingTest : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kExtentBlocks = 1024;
  static constexpr uint32_t kExtentCount = 40;

  CopyYieldingTest()
      : ScriptedClusterTest({.server_count = 6,
                             .rack_count = 6,
                             .disks_per_server = 1,
                             .disk_size = 2048 * kMiB,
                             .extent_blocks = kExtentBlocks}) {}

  static Task<Result<void>> fill_extent(Volume& volume, ExtentId extent) {
    for (uint64_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await volume.write(
          (uint64_t{extent.index} * kExtentBlocks + index) * kBlockSize, make_block(1)));
    }
    co_return {};
  }

  /// Returns an extent of `volume` whose only possible target is `target`.
  ExtentId find_extent_with_target(VolumeId volume, const ReplicaSet& flagged_disks,
                                   DiskId target) const {
    for (ExtentId extent{volume, 0};; ++extent.index) {
      EVAC_CHECK(extent.index < kExtentCount);
      const ReplicaSet disks = map.find_entry(extent)->current;
      const auto is_flagged = [&](DiskId disk) { return contains_disk(flagged_disks, disk); };
      if (std::ranges::count_if(disks, is_flagged) == 1 && !contains_disk(disks, target)) {
        return extent;
      }
    }
  }
};

TEST_F(CopyYieldingTest, DrainContinuesBesideUrgentCopyThatIsLimitedByItsOwnSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const uint64_t size_bytes = uint64_t{kExtentCount} * kExtentBlocks * kBlockSize;
    const ExtentId urgent{EVAC_CO_TRY(co_await create_volume(client, "volume", size_bytes)).id, 0};
    const ReplicaSet flagged_disks = map.find_entry(urgent)->current;
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await fill_extent(*volume, urgent));
    std::map<DiskId, ExtentId> extents_by_target;
    for (const auto& [disk, record] : map.get_disks()) {
      if (contains_disk(flagged_disks, disk)) continue;
      extents_by_target[disk] = find_extent_with_target(urgent.volume, flagged_disks, disk);
    }
    for (const auto& [target, extent] : extents_by_target) {
      EVAC_CO_TRY(co_await fill_extent(*volume, extent));
    }
    // An ordinary copy needs 6 s, or twice that from a shared source, and the urgent one over 60 s.
    for (const auto& [disk, record] : map.get_disks()) {
      fabric.limit_bandwidth(get_server(disk).get_host(),
                             contains_disk(flagged_disks, disk) ? 1e6 : 12e6);
    }
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {flagged_disks.begin(), flagged_disks.end()}}));
    for (const auto& [target, extent] : extents_by_target) {
      while (!contains_disk(map.find_entry(extent)->current, target)) co_await sleep_for(10ms);
    }
    EXPECT_LT((get_now() - start_time) / 1s, 25);
    EXPECT_EQ(map.find_entry(urgent)->current, flagged_disks);
    co_return {};
  });
}

/// With two flagged disks, the other three are the only sources and targets.
class HealthySourceYieldingTest : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kExtentBlocks = 1024;
  static constexpr uint32_t kExtentCount = 8;

  HealthySourceYieldingTest()
      : ScriptedClusterTest({.server_count = 5,
                             .rack_count = 5,
                             .disks_per_server = 1,
                             .disk_size = 1024 * kMiB,
                             .extent_blocks = kExtentBlocks}) {}

  static Task<Result<void>> fill_extent(Volume& volume, uint64_t extent_index) {
    for (uint64_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await volume.write((extent_index * kExtentBlocks + index) * kBlockSize,
                                        make_block(1)));
    }
    co_return {};
  }
};

TEST_F(HealthySourceYieldingTest, DrainContinuesBesideUrgentCopyThatIsLimitedByItsOwnSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId id =
        EVAC_CO_TRY(co_await create_volume(client, "volume",
                                           uint64_t{kExtentCount} * kExtentBlocks * kBlockSize))
            .id;
    const ReplicaSet urgent_set = map.find_entry({id, 0})->current;
    std::vector<DiskId> shared_disks;
    ExtentId ordinary{id, 0};
    while (shared_disks.size() != 2 && ++ordinary.index < kExtentCount) {
      shared_disks.clear();
      std::ranges::copy_if(urgent_set, std::back_inserter(shared_disks),
                           [&](DiskId disk) { return map.find_entry(ordinary)->has_member(disk); });
    }
    EVAC_CHECK(shared_disks.size() == 2);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await fill_extent(*volume, 0));
    EVAC_CO_TRY(co_await fill_extent(*volume, ordinary.index));

    // The urgent extent has one healthy member, and the ordinary extent also has a faster one.
    const DiskId slow_source = shared_disks[0];
    std::vector<DiskId> flagged_disks(urgent_set.begin(), urgent_set.end());
    std::erase(flagged_disks, slow_source);
    const ReplicaSet ordinary_set = map.find_entry(ordinary)->current;
    for (const DiskId disk : ordinary_set) {
      fabric.limit_bandwidth(get_server(disk).get_host(), disk == slow_source ? 2e6 : 12e6);
    }
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, flagged_disks}));
    while (map.find_entry(ordinary)->has_member(shared_disks[1])) co_await sleep_for(10ms);
    // It takes 8.4 s, and over 13 s if it yields.
    EXPECT_LT((get_now() - start_time) / 1s, 11);
    EXPECT_EQ(map.find_entry({id, 0})->current, urgent_set);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::copy_priority_test
