#pragma once

#include <gtest/gtest.h>

#include "client/volume_client.h"
#include "map/map_state.h"
#include "protocol/admin_messages.h"
#include "simulation/environment/simulated_cluster.h"

namespace evac::simulation {

inline Buffer make_block(uint8_t value) {
  Buffer data = Buffer::allocate(kBlockSize);
  std::ranges::fill_n(data.data(), kBlockSize, std::byte{value});
  return data;
}

/// Runs a fixed script on a client host, for interleavings that random faults rarely reach.
class ScriptedTest : public testing::Test {
 protected:
  using Script = std::function<Task<Result<void>>(Network&)>;

  explicit ScriptedTest(uint64_t seed = 1) : simulator(seed) {}

  /// Fails the test if `script` returns an error or exceeds a virtual timeout.
  void run_script(const Script& script) {
    std::optional<Result<void>> result;
    const auto run_program = [&](Network& network) -> Task<void> {
      result = co_await run_with_timeout(script_timeout, script(network));
    };
    const Machine client(simulator, fabric, "client", run_program);
    while (!result) simulator.run_event();
    EXPECT_TRUE(*result) << result->error().message;
    EXPECT_EQ(simulator.get_failure(), std::nullopt);
  }

  Duration script_timeout = 2min;
  Simulator simulator;
  NetworkFabric fabric{simulator};
};

/// A ScriptedTest with a cluster of six servers, each with one disk.
class ScriptedClusterTest : public ScriptedTest {
 protected:
  /// Virtual time in which servers start, register and synchronize.
  static constexpr Duration kStartTime = 5s;
  static constexpr uint32_t kExtentBlocks = 4;
  static constexpr uint64_t kExtentSize = kExtentBlocks * kBlockSize;

  explicit ScriptedClusterTest(const ClusterLayout& layout = {.maximum_disk_latency = 5ms,
                                                              .extent_blocks = kExtentBlocks},
                               uint64_t seed = 1)
      : ScriptedTest(seed), cluster(simulator, fabric, database, layout) {
    database.add_observer([this](const std::vector<KeyValue>& changes, Revision revision) {
      if (!is_map_observed) return;
      for (const KeyValue& change : changes) EVAC_CHECK(map.apply(change, revision).has_value());
    });
  }

  void run_client(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_script([&](Network& network) -> Task<Result<void>> {
      co_await sleep_for(kStartTime);
      client_network = &network;
      VolumeClient client(network, {.controllers = cluster.get_controller_addresses()});
      co_return co_await script(client);
    });
  }

  static Task<Result<VolumeRecord>> create_volume(VolumeClient& client, std::string name,
                                                  uint64_t size_bytes = kExtentSize) {
    return client.get_controllers().call(
        CreateVolumeRequest{.name = std::move(name), .size_bytes = size_bytes, .stripe_width = 1});
  }

  Machine& get_server(DiskId disk) {
    return *std::ranges::find(cluster.get_servers(), map.find_disk(disk)->server,
                              &Machine::get_host);
  }

  MapDatabase database{simulator, fabric};
  /// Follows the commits to `database` while `is_map_observed` is set.
  MapState map;
  bool is_map_observed = true;
  SimulatedCluster cluster;
  /// Valid while run_client runs.
  Network* client_network = nullptr;
};

}  // namespace evac::simulation
