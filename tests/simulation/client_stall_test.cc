// Stalls and goodput of clients. All times are virtual, so the bounds do not depend on the machine.

#include <ranges>

#include "protocol/client_messages.h"
#include "simulation/client_stall_fixture.h"
#include "support/expected_failure.h"

namespace evac::simulation::client_stall_test {
namespace {

struct Overload {
  bool is_write;
  /// The clients that share the link.
  size_t client_count;
};

class SaturatedLinkTest : public ClientStallTest, public testing::WithParamInterface<Overload> {};

TEST_P(SaturatedLinkTest, KeepsGoodputAndReplacesNoReplicaAtTwiceTheCapacity) {
  static constexpr int kBlocksPerSecond = 150;
  static constexpr int kSeconds = 15;
  const bool is_write = GetParam().is_write;
  const int capacity = kBlocksPerSecond / (is_write ? int{kReplicaCount} : 1);
  run_script([&](Network& network) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    std::deque<VolumeClient> clients;
    std::vector<std::shared_ptr<Volume>> volumes;
    while (clients.size() < GetParam().client_count) {
      clients.emplace_back(network, VolumeClientOptions{cluster.get_controller_addresses()});
      volumes.push_back(EVAC_CO_TRY(
          co_await open_filled_volume(clients.back(), fmt::format("volume-{}", clients.size()))));
    }
    fabric.limit_bandwidth(kClientHost, kBlocksPerSecond * kBlockSize);
    TaskScope loads;
    for (const std::shared_ptr<Volume>& volume : volumes) {
      loads.spawn(
          generate_load(*volume, is_write, Duration(1s) * std::ssize(volumes) / (2 * capacity)));
    }
    co_await sleep_for(kSeconds * 1s);
    co_return {};
  });
  const Outcome& outcome = is_write ? writes : reads;
  EXPECT_GE(outcome.completed_count, capacity * kSeconds * 9 / 10);
  EXPECT_EQ(outcome.failed_count, 0);
  EXPECT_EQ(count_changed_extents(), 0);
}

INSTANTIATE_TEST_SUITE_P(Loads, SaturatedLinkTest,
                         testing::Values(Overload{true, 1}, Overload{true, 4}, Overload{false, 1},
                                         Overload{false, 4}));

struct Partition {
  bool blocks_requests;
  bool blocks_responses;
};

class ClientPartitionTest : public ClientStallTest, public testing::WithParamInterface<Partition> {
 protected:
  using Hosts = std::vector<std::string>;

  Task<void> partition_hosts(const Hosts& hosts) {
    for (const auto change_link : {&NetworkFabric::block_link, &NetworkFabric::unblock_link}) {
      for (const std::string& host : hosts) {
        if (GetParam().blocks_requests) (fabric.*change_link)(kClientHost, host);
        if (GetParam().blocks_responses) (fabric.*change_link)(host, kClientHost);
      }
      co_await sleep_for(4s);
    }
  }

  /// Cuts the client off from each element of `partitions` in turn, under a light load.
  void run_partitions(const std::vector<Hosts>& partitions) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
      TaskScope loads;
      loads.spawn(generate_load(*volume, true, 10ms));
      loads.spawn(generate_load(*volume, false, 5ms));
      co_await sleep_for(1s);
      for (const Hosts& hosts : partitions) co_await partition_hosts(hosts);
      co_return {};
    });
    EXPECT_EQ(reads.failed_count + writes.failed_count, 0);
  }
};

// Each partition leaves idle connections behind, which the next one's replacements use again.
TEST_P(ClientPartitionTest, BoundsStallsWhenOneServerAfterAnotherIsUnreachable) {
  std::vector<Hosts> partitions;
  for (const Machine& server : cluster.get_servers() | std::views::take(4)) {
    partitions.push_back({server.get_host()});
  }
  run_partitions(partitions);
  EXPECT_GT(count_changed_extents(), 0);
  EXPECT_LT(writes.longest_latency, 250ms);
  EXPECT_LT(reads.longest_latency, 100ms);
}

TEST_P(ClientPartitionTest, BoundsWriteStallsAfterARecentDelayOfAnotherMember) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const ReplicaSet members = map.find_entry({map.get_volumes().begin()->first, 0})->current;
    get_server(members[0]).pause_process();
    co_await sleep_for(300ms);
    get_server(members[0]).resume_process();
    co_await sleep_for(500ms);
    co_await partition_hosts({get_server(members[1]).get_host()});
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 1000);
}

TEST_P(ClientPartitionTest, BoundsReadStallsOfADeepQueueOnOneExtent) {
  static constexpr size_t kQueueDepth = 256;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    const auto repeat_requests = [&]() -> Task<void> {
      while (true) {
        const uint64_t offset = get_random().draw_below(kExtentSize / kPageSize) * kPageSize;
        co_await run_request(*volume, get_random().draw_bool(0.01), offset, kPageSize);
      }
    };
    TaskScope loads;
    for (size_t index = 0; index < kQueueDepth; ++index) loads.spawn(repeat_requests());
    co_await sleep_for(200ms);
    const DiskId disk = map.find_entry({map.get_volumes().begin()->first, 0})->current[0];
    const Hosts hosts{get_server(disk).get_host()};
    TaskScope partition;
    partition.spawn(partition_hosts(hosts));
    co_await sleep_for(1s);
    co_return {};
  });
  EXPECT_EQ(reads.failed_count + writes.failed_count, 0);
  EXPECT_GT(count_changed_extents(), 0);
  EXPECT_LT(reads.longest_latency, 100ms);
}

TEST_P(ClientPartitionTest, ReplacesNoReplicaWhenAllServersAreUnreachable) {
  Hosts hosts;
  for (const Machine& server : cluster.get_servers()) hosts.push_back(server.get_host());
  run_partitions({hosts});
  EXPECT_EQ(count_changed_extents(), 0);
}

INSTANTIATE_TEST_SUITE_P(Directions, ClientPartitionTest,
                         testing::Values(Partition{true, true}, Partition{true, false},
                                         Partition{false, true}));

TEST_F(ClientStallTest, BoundsStallsOfASilentServerAtRoundTripsOfUpTo80Milliseconds) {
  fabric.set_conditions({.minimum_latency = 1ms, .maximum_latency = 40ms});
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    EXPECT_LT(reads.longest_latency / 1ms, 100);
    EXPECT_LT(writes.longest_latency / 1ms, 250);
    cluster.get_servers().front().pause_process();
    co_await sleep_for(4s);
    co_return {};
  });
  EXPECT_KNOWN_FAILURE(EXPECT_LT(reads.longest_latency / 1ms, 100));
  EXPECT_KNOWN_FAILURE(EXPECT_LT(writes.longest_latency / 1ms, 250));
  // The stalls must not grow far beyond those of the known issue.
  EXPECT_LT(reads.longest_latency / 1ms, 250);
  EXPECT_LT(writes.longest_latency / 1ms, 600);
}

TEST_F(ClientStallTest, FormerPartitionsNeitherFailCallsNorMakeTheLinkSuspect) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    RpcClientPool& pool = client.get_connections();
    const std::vector<std::string>& addresses = cluster.get_controller_addresses();
    for (const std::string& address : addresses) {
      const std::string host = parse_address(address)->host;
      fabric.block_link(kClientHost, host);
      EXPECT_FALSE(co_await pool.get_client(address).call(ListVolumesRequest{}));
      fabric.unblock_link(kClientHost, host);
      co_await sleep_for(3s);
    }
    for (const std::string& address : addresses) {
      EVAC_CO_TRY(co_await pool.get_client(address).call(ListVolumesRequest{}));
    }
    co_await sleep_for(100ms);
    EXPECT_FALSE(pool.get_peers().is_locally_delayed());
    co_return {};
  });
}

TEST_F(ClientStallTest, BoundsStallsOfCompetingClientsWhenServersAreKilledAndRestarted) {
  static constexpr size_t kClientCount = 6;
  fabric.set_conditions({.minimum_latency = 2ms, .maximum_latency = 4ms});
  run_script([&](Network& network) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    std::deque<VolumeClient> clients;
    while (clients.size() < kClientCount) {
      clients.emplace_back(network, VolumeClientOptions{cluster.get_controller_addresses()});
    }
    EVAC_CO_TRY(co_await clients.front().get_controllers().call(CreateVolumeRequest{
        .name = "a", .size_bytes = kBlockCount * kBlockSize, .is_shared = true}));
    std::vector<std::shared_ptr<Volume>> volumes;
    volumes.reserve(clients.size());
    for (VolumeClient& client : clients) {
      volumes.push_back(EVAC_CO_TRY(co_await client.open_volume("a")));
    }
    TaskScope loads;
    for (const std::shared_ptr<Volume>& volume : volumes) {
      loads.spawn(generate_load(*volume, true, 11ms));
      loads.spawn(generate_load(*volume, false, 17ms));
    }
    for (Machine& server : cluster.get_servers() | std::views::take(4)) {
      co_await sleep_for(1s);
      server.stop_process(StopKind::kill);
      co_await sleep_for(300ms);
      server.start_process();
    }
    co_await sleep_for(1s);
    co_return {};
  });
  EXPECT_EQ(reads.failed_count + writes.failed_count, 0);
  EXPECT_LT(writes.longest_latency, 150ms);
  EXPECT_LT(reads.longest_latency, 100ms);
}

TEST_F(ClientStallTest, BoundsStallsWhenOfflineServersReturn) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    for (Machine& server : cluster.get_servers()) {
      server.stop_process(StopKind::kill);
      co_await sleep_for(3s);
      server.start_process();
      TaskScope load;
      load.spawn(generate_load(*volume, true, 5ms));
      co_await sleep_for(1s);
    }
    co_return {};
  });
  EXPECT_EQ(writes.failed_count, 0);
  EXPECT_LT(writes.longest_latency, 150ms);
}

TEST_F(ClientStallTest, ReplacesSlowDiskBeforeItsFirstWriteCompletes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    cluster.inject_faults(cluster.get_slots().front(), {.latency = 2s});
    TaskScope load;
    load.spawn(generate_load(*volume, true, 5ms));
    co_await sleep_for(10s);
    co_return {};
  });
  EXPECT_GT(count_changed_extents(), 0);
  EXPECT_EQ(writes.failed_count, 0);
  EXPECT_LT(writes.longest_latency, 600ms);
}

}  // namespace
}  // namespace evac::simulation::client_stall_test
