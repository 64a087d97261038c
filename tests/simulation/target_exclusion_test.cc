#include "simulation/scripted_extent.h"

namespace evac::simulation::target_exclusion_test {
namespace {

/// The parameter is the duration of the source's outage, in milliseconds.
class TargetExclusionTest : public ScriptedExtentTest, public testing::WithParamInterface<int> {
 protected:
  TargetExclusionTest()
      : ScriptedExtentTest({.server_count = 4, .rack_count = 4, .extent_blocks = kExtentBlocks}) {}
};

TEST_P(TargetExclusionTest, OutageOfASourceDoesNotExcludeTheOnlyTarget) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    const auto change_disk = [&](DiskAction action, DiskId disk) {
      return client.get_controllers().call(ChangeDisksRequest{action, {disk}});
    };
    // These moves open connections to `source`, which fail only after its return.
    const DiskId source = entry.current[2];
    for (const DiskId disk : {source, find_other_disk()}) {
      EVAC_CO_TRY(co_await change_disk(DiskAction::drain, disk));
      co_await wait_until_replaced(disk);
      EVAC_CO_TRY(co_await change_disk(DiskAction::undrain, disk));
    }
    const DiskId draining = entry.current[1];
    for (const DiskId disk : {source, draining})
      get_server(disk).stop_process(StopKind::power_loss);
    get_server(draining).start_process();
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await change_disk(DiskAction::drain, draining));
    co_await sleep_for(GetParam() * 1ms);
    get_server(source).start_process();

    co_await sleep_for(3 * kStartTime);
    EXPECT_FALSE(map.find_entry(extent)->has_member(draining));
    EXPECT_TRUE(map.get_leader()->blocked.unreachable_disks.empty());
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Outages, TargetExclusionTest, testing::Range(5000, 9000, 1000));

class StoragePartitionTest : public ScriptedExtentTest {
 protected:
  StoragePartitionTest() : ScriptedExtentTest({.server_count = 4}) {}

  /// Starts a drain whose only target cannot reach its sources.
  Task<Result<void>> start_blocked_drain(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (const DiskId source : entry.current) {
      fabric.block_link(get_server(find_other_disk()).get_host(), get_server(source).get_host());
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    co_return {};
  }

  Task<void> wait_for_exclusion_state(bool is_excluded) {
    while (map.get_leader()->blocked.unreachable_disks.empty() == is_excluded) {
      co_await sleep_for(100ms);
    }
  }
};

TEST_F(StoragePartitionTest, DrainResumesSoonAfterAShortPartition) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await start_blocked_drain(client));
    co_await wait_for_exclusion_state(true);
    for (const DiskId source : entry.current) {
      fabric.unblock_link(get_server(find_other_disk()).get_host(), get_server(source).get_host());
    }
    co_await sleep_for(15s);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    co_return {};
  });
}

TEST_F(StoragePartitionTest, ExclusionsGrowToAMinuteInALongPartition) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await start_blocked_drain(client));
    co_await sleep_for(2min);
    co_await wait_for_exclusion_state(false);
    co_await wait_for_exclusion_state(true);
    const TimePoint start_time = get_now();
    co_await wait_for_exclusion_state(false);
    EXPECT_NEAR(to_seconds(get_now() - start_time), 60, 2);
    co_return {};
  });
}

/// The parameter is true if the leaving disk fails, and false if it is drained.
class FirewalledTargetsTest : public ScriptedExtentTest, public testing::WithParamInterface<bool> {
 protected:
  FirewalledTargetsTest() : ScriptedExtentTest({.server_count = 10, .rack_count = 10}) {}
};

TEST_P(FirewalledTargetsTest, MoveLeavesItsThirdFailedTarget) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    std::set<std::string> hosts;
    for (const Machine& server : cluster.get_servers()) hosts.insert(server.get_host());
    for (const DiskId source : entry.current) hosts.erase(get_server(source).get_host());
    for (const DiskId source : entry.current) {
      for (const std::string& host : hosts) fabric.block_link(host, get_server(source).get_host());
    }
    const DiskId leaving_disk = entry.current[0];
    if (GetParam()) {
      cluster.inject_faults(get_slot(leaving_disk), {.fail = true});
    } else {
      EVAC_CO_TRY(co_await client.get_controllers().call(
          ChangeDisksRequest{DiskAction::drain, {leaving_disk}}));
    }
    while (map.find_entry(extent)->retained.size() < 2) co_await sleep_for(100ms);

    for (const DiskId disk : map.find_entry(extent)->get_members()) {
      hosts.erase(get_server(disk).get_host());
    }
    for (const DiskId source : entry.current) {
      fabric.unblock_link(*hosts.begin(), get_server(source).get_host());
    }
    co_await sleep_for(2min);
    EXPECT_FALSE(map.find_entry(extent)->has_member(leaving_disk));
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Moves, FirewalledTargetsTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::target_exclusion_test
