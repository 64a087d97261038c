// The leader's work for the hundreds of disks and thousands of extents of one rack, with slow
// commits.

#include "map/map_keys.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::rack_return_test {
namespace {

constexpr Duration kCommitDelay = 300ms;

class RackRecordTest : public ScriptedClusterTest {
 protected:
  static constexpr size_t kDisksPerServer = 20;
  /// The servers whose disks need three transactions.
  static constexpr size_t kRackServerCount = 7;

  RackRecordTest()
      : ScriptedClusterTest({.server_count = 15, .disks_per_server = kDisksPerServer}) {}

  size_t count_online_disks() const {
    return std::ranges::count_if(map.get_disks(),
                                 [](const auto& element) { return element.second.is_online(); });
  }

  void set_server_connected(size_t index, bool is_connected) {
    const std::string& server = cluster.get_servers()[index].get_host();
    const auto change_link =
        is_connected ? &NetworkFabric::unblock_link : &NetworkFabric::block_link;
    for (const Machine& controller : cluster.get_controllers()) {
      (fabric.*change_link)(server, controller.get_host());
    }
  }
};

TEST_F(RackRecordTest, LossOfARackTakesConcurrentCommits) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    database.set_conditions({.commit_delay = kCommitDelay});
    const size_t disk_count = count_online_disks();
    for (size_t index = 0; index < kRackServerCount; ++index) {
      cluster.get_servers()[index].stop_process(StopKind::kill);
    }
    while (count_online_disks() == disk_count) co_await sleep_for(10ms);
    // The servers' latest heartbeats can be in different ticks, which takes a second round.
    co_await sleep_for(kCommitDelay * 3 / 2);
    EXPECT_EQ(count_online_disks(), disk_count - kRackServerCount * kDisksPerServer);
    co_return {};
  });
}

TEST_F(RackRecordTest, LeaderStaysWhileServersReturnOneAfterAnother) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    const size_t disk_count = count_online_disks();
    for (size_t index = 0; index < kRackServerCount; ++index) set_server_connected(index, false);
    co_await sleep_for(3s);
    EXPECT_LT(count_online_disks(), disk_count);
    database.set_conditions({.commit_delay = kCommitDelay});
    const Uuid leader = map.get_leader()->instance;
    for (size_t index = 0; index < kRackServerCount; ++index) {
      set_server_connected(index, true);
      co_await sleep_for(kCommitDelay);
      EXPECT_EQ(map.get_leader()->instance, leader);
    }
    co_await sleep_for(2s);
    EXPECT_EQ(map.get_leader()->instance, leader);
    EXPECT_EQ(count_online_disks(), disk_count);
    co_return {};
  });
}

TEST_F(RackRecordTest, LeaderStaysIfItsRenewalArrivesJustBeforeTheTimeout) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    const Uuid leader = map.get_leader()->instance;
    database.set_conditions({.commit_delay = 800ms});
    size_t takeover_count = 0;
    for (const TimePoint end_time = get_now() + 30s; get_now() < end_time;) {
      co_await sleep_for(100ms);
      takeover_count += map.get_leader()->instance != leader ? 1 : 0;
    }
    EXPECT_EQ(takeover_count, 0);
    co_return {};
  });
}

TEST_F(RackRecordTest, DrainOfManyDisksTakesConcurrentCommitsAndNoneWithAnUnknownDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto count_flagged_disks = [&] {
      return std::ranges::count_if(map.get_disks(),
                                   [](const auto& element) { return element.second.is_flagged(); });
    };
    ChangeDisksRequest request{DiskAction::drain};
    for (uint32_t number = 1; number <= 200; ++number) request.disks.push_back(DiskId{number});
    request.disks.push_back(DiskId{1000});
    EXPECT_FALSE(co_await client.get_controllers().call(request));
    EXPECT_EQ(count_flagged_disks(), 0);

    request.disks.pop_back();
    database.set_conditions({.commit_delay = kCommitDelay});
    const auto drain_disks = [&]() -> Task<void> {
      EXPECT_TRUE(co_await client.get_controllers().call(request));
    };
    TaskScope command;
    command.spawn(drain_disks());
    while (count_flagged_disks() == 0) co_await sleep_for(10ms);
    co_await sleep_for(kCommitDelay / 2);
    EXPECT_EQ(count_flagged_disks(), 200);
    co_await command.join();
    co_return {};
  });
}

class CompletionRampTest : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kExtentCount = 4096;

  CompletionRampTest() : ScriptedClusterTest({.disks_per_server = 10, .extent_blocks = 1}) {}

  /// Gives each entry a substitute for one member, as writes during an outage do.
  ExtentPage make_moving_page(ExtentId first_extent) const {
    ExtentPage page = map.decode_page(first_extent);
    for (ExtentEntry& entry : page) {
      ReplicaSet next = entry.current;
      next[0] = std::ranges::find_if(map.get_disks(), [&](const auto& element) {
                  return std::ranges::none_of(entry.current, [&](DiskId member) {
                    return map.find_disk(member)->server == element.second.server;
                  });
                })->first;
      std::ranges::sort(next);
      entry = entry.start_transition(next);
    }
    return page;
  }

  Task<Result<void>> start_transitions(VolumeId volume) {
    const std::unique_ptr<MapStore> store = database.create_store("client");
    Transaction transaction;
    for (uint32_t index = 0; index < kExtentCount; index += kEntriesPerPage) {
      transaction.changes.push_back(
          encode_record(make_page_key({volume, index}), make_moving_page({volume, index})));
      if (transaction.changes.size() < Transaction::kMaximumSize) continue;
      EVAC_CO_TRY(co_await store->commit(std::exchange(transaction, {})));
    }
    co_return {};
  }

  Task<Result<Revision>> commit_page(ExtentId first_extent, ExtentPage page) {
    const std::unique_ptr<MapStore> store = database.create_store("client");
    Transaction transaction;
    transaction.changes.push_back(encode_record(make_page_key(first_extent), page));
    co_return co_await store->commit(std::move(transaction));
  }

  /// Counts the extents whose completion has returned their writes to `current`.
  size_t count_synchronizing_extents() const {
    return std::ranges::count_if(map.get_moving_extents(), [&](ExtentId extent) {
      const ExtentEntry entry = *map.find_entry(extent);
      return entry.next == entry.current;
    });
  }
};

TEST_F(CompletionRampTest, CompletionsStartGraduallyAndAllEnd) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId volume =
        EVAC_CO_TRY(co_await create_volume(client, "volume", kExtentCount * kBlockSize)).id;
    EVAC_CO_TRY(co_await start_transitions(volume));
    database.set_conditions({.commit_delay = kCommitDelay});
    while (count_synchronizing_extents() == 0) co_await sleep_for(10ms);
    size_t peak_count = 0;
    for (const TimePoint end_time = get_now() + 1s; get_now() < end_time;
         co_await sleep_for(20ms)) {
      peak_count = std::max(peak_count, count_synchronizing_extents());
    }
    EXPECT_LT(peak_count, 768);
    while (!map.get_moving_extents().empty()) co_await sleep_for(100ms);
    co_return {};
  });
}

TEST_F(CompletionRampTest, DrainStartsBesideABacklogOfCompletions) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId volume =
        EVAC_CO_TRY(co_await create_volume(client, "volume", kExtentCount * kBlockSize)).id;
    const ExtentId extent{EVAC_CO_TRY(co_await create_volume(client, "drained", kBlockSize)).id, 0};
    EVAC_CO_TRY(co_await start_transitions(volume));
    database.set_conditions({.commit_delay = kCommitDelay});
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {map.find_entry(extent)->current[0]}}));
    while (map.find_entry(extent)->epoch == Epoch::first) co_await sleep_for(10ms);
    EXPECT_GT(map.get_moving_extents().size(), kExtentCount / 2);
    co_return {};
  });
}

TEST_F(CompletionRampTest, RepairStartsBesideAStreamOfCompletions) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId volume =
        EVAC_CO_TRY(co_await create_volume(client, "volume", kExtentCount * kBlockSize)).id;
    const ExtentId extent{EVAC_CO_TRY(co_await create_volume(client, "repaired", kBlockSize)).id,
                          0};
    // The size query of each completion then lasts until the next ones have started.
    fabric.set_conditions({.minimum_latency = 150ms, .maximum_latency = 200ms});
    uint32_t index = 0;
    const auto start_stream = [&]() -> Task<void> {
      for (; index < kExtentCount; index += kEntriesPerPage) {
        EXPECT_TRUE(co_await commit_page({volume, index}, make_moving_page({volume, index})));
        co_await sleep_for(100ms);
      }
    };
    TaskScope stream;
    stream.spawn(start_stream());
    co_await sleep_for(2s);
    // Two copies on one server need a repair.
    ExtentPage page = map.decode_page(extent);
    ReplicaSet& members = page[0].current;
    const auto disks = map.list_server_disks(map.find_disk(members[0])->server);
    members[1] = disks[disks[0]->id == members[0] ? 1 : 0]->id;
    std::ranges::sort(members);
    EVAC_CO_TRY(co_await commit_page(extent, page));
    const TimePoint start_time = get_now();
    while (map.find_entry(extent)->epoch == Epoch::first) co_await sleep_for(10ms);
    EXPECT_LT((get_now() - start_time) / 1ms, 3000);
    EXPECT_LT(index, kExtentCount);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::rack_return_test
