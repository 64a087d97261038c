// A rack's loss makes every write to its extents ask the controllers for a replacement at once.

#include "net/rpc/rpc_server.h"
#include "protocol/client_messages.h"
#include "protocol/ownership_messages.h"
#include "simulation/loaded_cluster.h"

namespace evac::simulation::controller_overload_test {
namespace {

/// Counts the requests for replacements that its connections send.
class CountingNetwork final : public Network {
 public:
  explicit CountingNetwork(Network& network) : network_(network) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    auto stream = std::make_unique<CountingStream>(*this);
    stream->inner = EVAC_CO_TRY(co_await network_.connect(std::move(address)));
    co_return stream;
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

  size_t replacement_count = 0;

 private:
  struct CountingStream final : Stream {
    explicit CountingStream(CountingNetwork& network) : network(network) {}

    Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
      return inner->read_some(buffers);
    }
    Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
      constexpr size_t kMethodOffset = 6;
      const std::string_view bytes(static_cast<const char*>(buffers[0].iov_base),
                                   buffers[0].iov_len);
      for (size_t start = bytes.find("EVAC"); start != std::string_view::npos;
           start = bytes.find("EVAC", start + 1)) {
        Method method{};
        bytes.copy(reinterpret_cast<char*>(&method), sizeof method, start + kMethodOffset);
        network.replacement_count += method == Method::replace_replica ? 1 : 0;
      }
      EVAC_CO_TRY(co_await write_all(*inner, std::as_bytes(std::span(bytes))));
      co_return bytes.size();
    }

    CountingNetwork& network;
    std::unique_ptr<Stream> inner;
  };

  Network& network_;
};

class ControllerOverloadTest : public LoadedClusterTest {
 protected:
  ControllerOverloadTest()
      : LoadedClusterTest({.server_count = 5,
                           .rack_count = 5,
                           .disks_per_server = 2,
                           .disk_size = 256 * kMiB,
                           .extent_blocks = 1}) {}

  /// Disconnects the server at `index` from the clients, the controllers and the other servers.
  void cut_off_server(size_t index) {
    std::vector<std::string> hosts{"client"};
    for (const Machine& machine : cluster.get_servers()) hosts.push_back(machine.get_host());
    for (const Machine& machine : cluster.get_controllers()) hosts.push_back(machine.get_host());
    const std::string& server = cluster.get_servers()[index].get_host();
    for (const std::string& host : hosts) {
      fabric.block_link(server, host);
      fabric.block_link(host, server);
    }
  }

  using ExtentScript = std::function<Task<Result<void>>(Volume&, CountingNetwork&)>;

  /// Runs `script` on a written volume of one extent, whose entry is `entry`.
  void run_with_extent(const ExtentScript& script) {
    run_client([&](VolumeClient&) -> Task<Result<void>> {
      CountingNetwork network(*client_network);
      VolumeClient client(network,
                          {.controllers = cluster.get_controller_addresses(), .io_timeout = 5min});
      extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockSize)).id, 0};
      entry = *map.find_entry(extent);
      const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
      co_await sleep_for(kStartTime);
      co_return co_await script(*volume, network);
    });
  }

  /// Sends `count` equal requests to one controller at once, and returns the error of each that is
  /// answered within `timeout`.
  Task<std::vector<ErrorCode>> request_replacements(size_t count, Duration timeout) {
    constexpr size_t kConnectionCount = 4;
    std::deque<RpcClient> connections;
    while (connections.size() < kConnectionCount) {
      connections.emplace_back(*client_network, cluster.get_controller_addresses()[0]);
    }
    const ReplaceReplicaRequest request{extent, entry.epoch, map.get_revision(), entry.current[0],
                                        ErrorCode::io_error};
    std::vector<ErrorCode> errors;
    const auto send_request = [&](RpcClient& connection) -> Task<void> {
      const auto response = co_await connection.call(request);
      if (!response) errors.push_back(response.error().code);
    };
    TaskScope requests;
    for (size_t index = 0; index < count; ++index) {
      requests.spawn(send_request(connections[index % kConnectionCount]));
    }
    co_await sleep_for(timeout);
    co_return errors;
  }

  ExtentId extent;
  ExtentEntry entry;
};

TEST_F(ControllerOverloadTest, RackLossDuringADrainDelaysWritesByFewCommitsOfASlowMap) {
  const LoadOptions options{.write_share = 1, .volume_count = 16, .block_count = 128};
  run_loads({options}, [&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {map.get_disks().rbegin()->first}}));
    database.set_conditions({.commit_delay = 150ms});
    loads.front().options.rate = 500;
    cut_off_server(0);
    co_await sleep_for(4s);
    co_return {};
  });
  EXPECT_LT(get_latency_ms(true, 0.9, 0s, 1h), 1000);
}

TEST_F(ControllerOverloadTest, RefusesReplacementsBeyondItsBoundAtOnce) {
  run_with_extent([&](Volume&, CountingNetwork&) -> Task<Result<void>> {
    database.set_conditions({.commit_delay = 400ms});
    EXPECT_EQ(co_await request_replacements(1500, 100ms),
              std::vector(1500 - 1024, ErrorCode::overloaded));
    co_return {};
  });
}

TEST_F(ControllerOverloadTest, RefusesDuplicatesOfASlowReplacementBeforeTheirClientsRepeatThem) {
  run_with_extent([&](Volume&, CountingNetwork&) -> Task<Result<void>> {
    database.set_conditions({.commit_delay = 900ms});
    EXPECT_EQ((co_await request_replacements(10, 700ms)).size(), 9);
    co_await sleep_for(1s);
    EXPECT_TRUE(map.find_entry(extent)->is_moving());
    co_return {};
  });
}

TEST_F(ControllerOverloadTest, ClientSendsASlowReplacementToOneController) {
  run_with_extent([&](Volume& volume, CountingNetwork& network) -> Task<Result<void>> {
    database.set_conditions({.commit_delay = 200ms});
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await volume.write(0, make_block(2)));
    EXPECT_EQ(network.replacement_count, 1);
    co_return {};
  });
}

TEST_F(ControllerOverloadTest, WriteWithoutAMajorityAsksForAReplacementEverLessOften) {
  run_with_extent([&](Volume& volume, CountingNetwork& network) -> Task<Result<void>> {
    const std::array disks{entry.current[0], entry.current[1]};
    for (const DiskId disk : disks) get_server(disk).stop_process(StopKind::kill);
    std::optional<Result<void>> result;
    const auto write_block = [&]() -> Task<void> {
      result = co_await volume.write(0, make_block(2));
    };
    TaskScope write;
    write.spawn(write_block());
    co_await sleep_for(10s);
    const size_t initial_count = network.replacement_count;
    co_await sleep_for(10s);
    EXPECT_GT(network.replacement_count, initial_count);
    EXPECT_LE(network.replacement_count, initial_count + 6);
    get_server(disks[0]).start_process();
    co_await write.join();
    co_return result.value_or(make_error(ErrorCode::timeout, "the write has not ended"));
  });
}

TEST_F(ControllerOverloadTest, ShowOfAVolumeEndsWithItsCallersConnection) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeId volume =
        EVAC_CO_TRY(co_await create_volume(client, "volume", 2048 * kBlockSize)).id;
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    size_t query_count = 0;
    const std::string host = cluster.get_servers()[0].get_host();
    const auto count_queries = [&](Network& network) -> Task<void> {
      RpcServer server;
      server.set_default_handler([&](Frame&, const RpcServer::Peer&) -> Task<Result<Encoder>> {
        ++query_count;
        co_await sleep_for(200ms);
        co_return make_error(ErrorCode::io_error, "the server only counts requests");
      });
      server.start(*network.listen(SimulatedCluster::get_shard_address(host, 0)));
      co_await sleep_for(1h);
    };
    const Machine slow_server(simulator, fabric, host, count_queries);
    co_await sleep_for(kStartTime);
    query_count = 0;
    {
      RpcClient connection(*client_network, cluster.get_controller_addresses()[0]);
      EXPECT_FALSE(co_await run_with_timeout(500ms, connection.call(ShowVolumeRequest{volume})));
    }
    co_await sleep_for(300ms);
    EXPECT_GT(std::exchange(query_count, 0), 0);
    co_await sleep_for(2s);
    EXPECT_EQ(query_count, 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::controller_overload_test
