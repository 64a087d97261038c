#include "net/rpc/connection_limiter.h"

#include <sys/resource.h>

#include <deque>
#include <filesystem>

#include "rpc_fixture.h"
#include "runtime/event_loop_thread.h"

namespace evac::connection_limiter_test {
namespace {

constexpr size_t kDescriptorLimit = 256;
constexpr size_t kLimit = 4;
constexpr size_t kGroupSize = 3;

/// Counts the connections of a client.
class CountingNetwork final : public Network {
 public:
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    ++connect_count;
    return tcp.connect(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return tcp.listen(address);
  }

  TcpNetwork tcp;
  size_t connect_count = 0;
};

/// Each server has its own thread, and answers with its index.
class ConnectionLimiterTest : public testing::Test {
 protected:
  struct Server {
    std::string address;
    std::optional<RpcServer> rpc;
    std::atomic<size_t> started_count = 0;
    EventLoopThread thread;
  };

  ConnectionLimiterTest() {
    ::getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit limit{kDescriptorLimit, original_limit.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &limit);
    lower_limit();
    pool.limit_connections();
  }

  void lower_limit() {
    while (compute_connection_limit(kDescriptorLimit, other_limiters.size() + 1) > kLimit) {
      other_limiters.emplace_back();
    }
  }

  ~ConnectionLimiterTest() override {
    for (size_t index = 0; index < servers.size(); ++index) stop_server(index);
    ::setrlimit(RLIMIT_NOFILE, &original_limit);
  }

  void start_groups(size_t group_count) {
    while (groups.size() < group_count) {
      const HostPort first = parse_address(find_free_address()).value();
      std::vector<std::unique_ptr<Listener>> listeners;
      for (uint16_t port = first.port; listeners.size() < kGroupSize; ++port) {
        auto listener = network.listen(format_address({first.host, port}));
        if (!listener) break;
        listeners.push_back(std::move(*listener));
      }
      if (listeners.size() < kGroupSize) continue;
      listeners.clear();
      groups.emplace_back(kGroupSize);
      for (uint16_t port = first.port; port < first.port + kGroupSize; ++port) {
        servers.emplace_back().address = format_address({first.host, port});
        start_server(servers.size() - 1);
      }
    }
  }

  void start_server(size_t index) {
    Server& server = servers[index];
    server.thread.call([&] {
      server.rpc.emplace().add_handler<EchoRequest>(
          [&server, index](const EchoRequest& request) -> Task<Result<EchoRequest>> {
            ++server.started_count;
            co_await sleep_for(request.delay);
            co_return EchoRequest{std::to_string(index), request.data};
          });
      server.rpc->set_cluster_source([index] { return Uuid{0, index / kGroupSize}; });
      server.rpc->join_group(groups[index / kGroupSize], index % kGroupSize);
      server.rpc->start(TcpNetwork().listen(server.address).value());
    });
  }

  void stop_server(size_t index) {
    servers[index].thread.call([&] { servers[index].rpc.reset(); });
  }

  Task<Result<void>> call_server(size_t index, Duration delay = {}) {
    const EchoRequest request{{}, Buffer::copy_from(to_bytes("data")), delay};
    const auto response =
        EVAC_CO_TRY(co_await pool.get_client(servers[index].address).call(request));
    EXPECT_EQ(response.text, std::to_string(index));
    EXPECT_EQ(to_text(response.data.get_span()), "data");
    co_return {};
  }

  void call_all_servers() {
    for (size_t index = 0; index < servers.size(); ++index) {
      ASSERT_TRUE(loop.run(call_server(index)));
    }
  }

  rlimit original_limit{};
  EventLoop loop;
  std::deque<ConnectionLimiter> other_limiters;
  std::deque<RpcServerGroup> groups;
  std::deque<Server> servers;
  CountingNetwork network;
  RpcClientPool pool{network};
};

TEST(ConnectionLimitTest, ClientsTakeAtMostTwoThirdsOfTheDescriptors) {
  EXPECT_EQ(compute_connection_limit(1024, 1), 674);
  EXPECT_EQ(compute_connection_limit(1024, 8), 77);
  EXPECT_EQ(compute_connection_limit(0, 1), kLimit);
}

TEST_F(ConnectionLimiterTest, ServersHaveTheirOwnConnectionsUntilHalfOfTheLimitIsUsed) {
  other_limiters.clear();
  start_groups(1);
  call_all_servers();
  EXPECT_EQ(network.connect_count, kGroupSize);
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto descriptor_count = count_descriptors();
  lower_limit();
  // Both ends of all connections but one are closed.
  EXPECT_TRUE(run_until(loop, [&] { return count_descriptors() == descriptor_count - 4; }));
  call_all_servers();
  EXPECT_EQ(network.connect_count, kGroupSize);
}

TEST_F(ConnectionLimiterTest, EachGroupKeepsOneConnectionAtTheLimit) {
  start_groups(kLimit);
  call_all_servers();
  call_all_servers();
  network.connect_count = 0;
  call_all_servers();
  EXPECT_EQ(network.connect_count, 0);
}

TEST_F(ConnectionLimiterTest, MoreGroupsThanConnectionsAreServedAlthoughAllAreBusy) {
  start_groups(kLimit + 2);
  EXPECT_TRUE(loop.run(run_concurrently(
      1000, 50, [&](size_t) { return call_server(get_random().draw_below(servers.size())); })));
  const auto hold_connection = [&](size_t index) -> Task<void> {
    std::ignore = co_await call_server(index, 1h);
  };
  TaskScope held_calls;
  for (size_t group = 0; group < kLimit; ++group) {
    held_calls.spawn(hold_connection(group * kGroupSize));
  }
  call_all_servers();
}

TEST_F(ConnectionLimiterTest, ForwardedCallsFailWhileTheirServerIsStoppedAndSurviveTheCarrier) {
  start_groups(2);
  call_all_servers();
  call_all_servers();
  const size_t started_count = servers[4].started_count;
  std::optional<Result<void>> result;
  TaskScope calls;
  calls.spawn(internal::store_result(call_server(4, 1h), result));
  ASSERT_TRUE(run_until(loop, [&] { return servers[4].started_count > started_count; }));
  stop_server(4);
  loop.run(calls.join());
  EXPECT_THAT(result.value().error().message, testing::HasSubstr("the shard is not running"));
  EXPECT_EQ(loop.run(call_server(4)).error().code, ErrorCode::unavailable);
  start_server(4);
  EXPECT_TRUE(loop.run(call_server(4)));
  stop_server(3);
  EXPECT_TRUE(run_until(loop, [&] { return loop.run(call_server(4)).has_value(); }));
}

TEST_F(ConnectionLimiterTest, ForwardedCallsAreCheckedForTheirCluster) {
  pool.bind_new_clients({0, 0});
  start_groups(kLimit);
  for (size_t index = 0; index < 2 * servers.size(); ++index) {
    const size_t server_index = index % servers.size();
    EXPECT_EQ(loop.run(call_server(server_index)).has_value(), server_index < kGroupSize);
  }
}

}  // namespace
}  // namespace evac::connection_limiter_test
