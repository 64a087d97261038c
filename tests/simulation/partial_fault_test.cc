// Liveness while a tolerable fault lasts. All times are virtual.

#include <ranges>

#include "simulation/client_stall_fixture.h"

namespace evac::simulation::partial_fault_test {
namespace {

constexpr FaultInjection kHang{.hang = Hang{}};

/// Nine servers in three racks, whose five disks share one shard.
class PartialFaultTest : public ClientStallTest {
 protected:
  static constexpr size_t kRackCount = 3;
  static constexpr Duration kGracePeriod = 40s;

  explicit PartialFaultTest(DiskModel disk_model = DiskModel::none)
      : ClientStallTest(
            {.server_count = 9,
             .rack_count = kRackCount,
             .disks_per_server = 5,
             .disk_model = disk_model,
             .maximum_disk_latency = 1ms,
             .extent_blocks = kExtentBlocks,
             .settings = {.is_rebalancing_enabled = false, .grace_period = kGracePeriod}}) {}

  ExtentEntry get_first_entry() const {
    return *map.find_entry({map.get_volumes().begin()->first, 0});
  }

  void inject_faults(DiskId disk, const FaultInjection& faults) {
    for (DiskSlot& slot : cluster.get_slots()) {
      if (&cluster.get_servers()[slot.server_index] == &get_server(disk) &&
          slot.path == map.find_disk(disk)->path) {
        cluster.inject_faults(slot, faults);
      }
    }
  }

  /// Cuts `host` off from every `stride`th server; kRackCount selects one rack.
  void cut_off_servers(const std::string& host, size_t stride = 1) {
    for (size_t index = 0; index < cluster.get_servers().size(); index += stride) {
      fabric.block_link(host, cluster.get_servers()[index].get_host());
      fabric.block_link(cluster.get_servers()[index].get_host(), host);
    }
  }

  size_t count_offline_disks() const {
    return std::ranges::count_if(map.get_disks(),
                                 [](const auto& disk) { return !disk.second.is_online(); });
  }

  void expect_stalls_below(Duration write_limit) const {
    EXPECT_LT(writes.longest_latency / 1ms, write_limit / 1ms);
    EXPECT_LT(reads.longest_latency / 1ms, 250);
  }
};

TEST_F(PartialFaultTest, HungDiskUnderAHotBlockDoesNotStopItsShard) {
  run_under_load([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "hot")).id;
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume("hot"));
    inject_faults(map.find_entry({id, 0})->current[0], kHang);
    for (const TimePoint end_time = get_now() + 10s; get_now() < end_time;) {
      co_await run_request(*volume, true, 0, kBlockSize);
    }
    const auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(status.min_copies, 2);
    EXPECT_EQ(std::ranges::count(status.checks, "stalled_disks", &HealthCheck::code), 1);
    co_return {};
  });
  expect_stalls_below(600ms);
}

TEST_F(PartialFaultTest, HungAndSlowDisksOnEveryServerStayOffTheWritePath) {
  run_under_load([&](VolumeClient& client) -> Task<Result<void>> {
    for (bool is_hung = true; const Machine& server : cluster.get_servers()) {
      const DiskId disk = map.list_server_disks(server.get_host()).front()->id;
      inject_faults(disk,
                    std::exchange(is_hung, !is_hung) ? kHang : FaultInjection{.latency = 500ms});
      co_await sleep_for(1500ms);
      EVAC_CO_TRY(
          co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {disk}}));
      while (!map.get_disk_extents(disk).empty()) co_await sleep_for(100ms);
    }
    co_return {};
  });
  expect_stalls_below(1s);
  for (const auto& [id, disk] : map.get_disks()) EXPECT_EQ(disk.is_slow, disk.is_flagged());
}

enum class PeerFault : uint8_t { hang, death, restart, outage };

class SecondFaultTest : public PartialFaultTest, public testing::WithParamInterface<PeerFault> {};

TEST_P(SecondFaultTest, ExtentWithAHungCopyIsServedAgainWithoutAnOperator) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const ReplicaSet members = get_first_entry().current;
    inject_faults(members[0], kHang);
    if (GetParam() != PeerFault::hang) co_await sleep_for(5s);
    if (GetParam() == PeerFault::hang) inject_faults(members[1], kHang);
    if (GetParam() == PeerFault::death) inject_faults(members[1], {.fail = true});
    if (GetParam() >= PeerFault::restart) get_server(members[1]).stop_process(StopKind::kill);
    if (GetParam() == PeerFault::restart) get_server(members[1]).start_process();
    co_await sleep_for(6s);
    if (GetParam() != PeerFault::restart) EXPECT_FALSE(get_first_entry().has_member(members[0]));
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, GetParam() == PeerFault::hang ? 4000 : 2000);
}

INSTANTIATE_TEST_SUITE_P(Faults, SecondFaultTest,
                         testing::Values(PeerFault::hang, PeerFault::death, PeerFault::restart,
                                         PeerFault::outage));

TEST_F(PartialFaultTest, IsolatedFollowerLeavesReplacementsToTheOtherControllers) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    // Replacements go to a controller that depends on the extent, so each one has a turn.
    for (size_t index = 0; index < cluster.get_controllers().size(); ++index) {
      const std::string& host = cluster.get_controllers()[index].get_host();
      cut_off_servers(host);
      co_await sleep_for(3s);
      cluster.get_servers()[index].stop_process(StopKind::kill);
      co_await sleep_for(2s);
      cluster.get_servers()[index].start_process();
      for (const Machine& server : cluster.get_servers()) {
        fabric.unblock_link(host, server.get_host());
        fabric.unblock_link(server.get_host(), host);
      }
      co_await sleep_for(4s);
    }
    co_return {};
  });
  expect_stalls_below(250ms);
}

TEST_F(PartialFaultTest, IsolatedLeaderIsReplacedBeforeItMarksADiskOffline) {
  run_under_load([&](VolumeClient& client) -> Task<Result<void>> {
    const std::string leader = map.get_leader()->name;
    const DiskId disk = get_first_entry().current[0];
    cut_off_servers(leader);
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {disk}}));
    for (int count = 0; count < 60 && count_offline_disks() == 0; ++count)
      co_await sleep_for(100ms);
    EXPECT_EQ(count_offline_disks(), 0);
    EXPECT_NE(map.get_leader()->name, leader);
    EXPECT_TRUE(map.get_disk_extents(disk).empty());
    co_return {};
  });
  expect_stalls_below(250ms);
}

TEST_F(PartialFaultTest, LeaderThatMissesOneRackIsReplaced) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const std::string leader = map.get_leader()->name;
    cut_off_servers(leader, kRackCount);
    co_await sleep_for(5s);
    EXPECT_NE(map.get_leader()->name, leader);
    EXPECT_EQ(count_offline_disks(), 0);
    co_return {};
  });
  expect_stalls_below(250ms);
}

TEST_F(PartialFaultTest, WritesLeaveAServerWhoseLinkCarriesHalfOfItsTraffic) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    fabric.limit_bandwidth(cluster.get_servers().front().get_host(), 16 * kBlockSize);
    co_await sleep_for(15s);
    co_return {};
  });
  expect_stalls_below(1s);
}

TEST_F(PartialFaultTest, WritesLeaveAServerThatLosesPackets) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    fabric.set_loss_rate(cluster.get_servers().front().get_host(), 0.3);
    co_await sleep_for(15s);
    co_return {};
  });
  expect_stalls_below(1s);
}

TEST_F(PartialFaultTest, WritesLeaveARackThatOnlyTheClientMisses) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    cut_off_servers(kClientHost, kRackCount);
    co_await sleep_for(10s);
    co_return {};
  });
  expect_stalls_below(1s);
}

TEST_F(PartialFaultTest, LeaderReturnsCopiesToARackOnlyOnceClientsReachIt) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const auto count_rack_copies = [&] {
      size_t count = 0;
      for (const auto& [id, disk] : map.get_disks()) {
        if (disk.rack == "rack-0") count += map.get_disk_extents(id).size();
      }
      return count;
    };
    cut_off_servers(kClientHost, kRackCount);
    co_await sleep_for(8s);
    writes.longest_latency = {};
    co_await sleep_for(5s);
    EXPECT_EQ(count_rack_copies(), 0);
    EXPECT_LT(writes.longest_latency / 1ms, 50);
    stop_load();
    for (size_t index = 0; index < cluster.get_servers().size(); index += kRackCount) {
      fabric.unblock_link(kClientHost, cluster.get_servers()[index].get_host());
      fabric.unblock_link(cluster.get_servers()[index].get_host(), kClientHost);
    }
    co_await sleep_for(20s);
    EXPECT_EQ(count_rack_copies(), map.get_extent_count());
    co_return {};
  });
}

TEST_F(PartialFaultTest, SilentServerStallsWritesBrieflyAndKeepsItsCopies) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const DiskId disk = get_first_entry().current[0];
    const size_t extent_count = map.get_disk_extents(disk).size();
    get_server(disk).pause_process();
    co_await sleep_for(3s);
    get_server(disk).resume_process();
    co_await sleep_for(3s);
    EXPECT_TRUE(map.get_moving_extents().empty());
    EXPECT_EQ(map.get_disk_extents(disk).size(), extent_count);
    co_return {};
  });
  expect_stalls_below(250ms);
}

TEST_F(PartialFaultTest, FlappingServerIsRepaired) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    const DiskId disk = get_first_entry().current[0];
    for (const TimePoint end_time = get_now() + kGracePeriod * 3 / 2; get_now() < end_time;) {
      get_server(disk).stop_process(StopKind::kill);
      co_await sleep_for(10s);
      get_server(disk).start_process();
      co_await sleep_for(1s);
    }
    EXPECT_TRUE(map.get_disk_extents(disk).empty());
    EXPECT_TRUE(map.find_disk(disk)->is_slow);
    co_await sleep_for(kGracePeriod / 2);
    EXPECT_FALSE(map.find_disk(disk)->is_slow);
    co_return {};
  });
}

class HardDiskFaultTest : public PartialFaultTest {
 protected:
  HardDiskFaultTest() : PartialFaultTest(DiskModel::hdd) {}
};

TEST_F(HardDiskFaultTest, DeepQueuesOnOneExtentReplaceNoReplica) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    const auto repeat_requests = [&](bool is_write, uint64_t block) -> Task<void> {
      while (true) co_await run_request(*volume, is_write, block * kBlockSize, kBlockSize);
    };
    TaskScope loads;
    loads.spawn(repeat_requests(true, 0));
    for (size_t index = 0; index < 256; ++index) loads.spawn(repeat_requests(false, 1));
    co_await sleep_for(10s);
    co_return {};
  });
  EXPECT_GT(reads.longest_latency, 250ms);
  EXPECT_EQ(reads.failed_count + writes.failed_count, 0);
  EXPECT_EQ(count_changed_extents(), 0);
}

TEST_F(HardDiskFaultTest, RetransmissionsOfASaturatedClientReplaceNoReplica) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    const auto repeat_writes = [&]() -> Task<void> {
      while (true) co_await run_request(*volume, true);
    };
    TaskScope loads;
    for (size_t index = 0; index < 128; ++index) loads.spawn(repeat_writes());
    fabric.set_loss_rate(kClientHost, 0.0002);
    co_await sleep_for(3s);
    // Only a retransmission takes that long.
    while (writes.longest_latency <= 200ms) co_await sleep_for(1s);
    co_return {};
  });
  EXPECT_GT(writes.longest_latency, 200ms);
  EXPECT_EQ(count_changed_extents(), 0);
}

TEST_F(HardDiskFaultTest, ServesSoonAfterAStaggeredRestartOfAllServers) {
  static constexpr Duration kOutage = 6s;
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    for (Machine& server : cluster.get_servers() | std::views::take(3)) server.start_process();
    co_await sleep_for(kOutage);
    EXPECT_LT(map.get_moving_extents().size(), map.get_extent_count() / 2);
    for (Machine& server : cluster.get_servers() | std::views::drop(3)) server.start_process();
    co_await sleep_for(10s);
    co_return {};
  });
  EXPECT_LT(std::max(reads.longest_latency, writes.longest_latency) / 1ms, (kOutage + 3s) / 1ms);
}

}  // namespace
}  // namespace evac::simulation::partial_fault_test
