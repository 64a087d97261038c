#include "etcd/launcher/listener_monitor.h"

#include <gtest/gtest.h>

#include "net/http/http.h"
#include "runtime/task_scope.h"
#include "simulation/environment/machine.h"

namespace evac::simulation::listener_monitor_test {
namespace {

/// A member whose client port has the faults. Its other ports stand for its peers.
class ListenerMonitorTest : public testing::Test {
 protected:
  Task<void> serve_connection(std::unique_ptr<Stream> stream, bool has_faults) {
    for (Duration delay = has_faults && has_slow_handshakes ? 30s : 0s;; delay = {}) {
      HttpRequestReader request;
      if (!co_await request.receive_all(*stream)) co_return;
      co_await sleep_for(delay);
      while (has_faults && is_peer_hung) co_await sleep_for(1s);
      const std::string_view response = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
      if (!co_await write_all(*stream, std::as_bytes(std::span(response)))) co_return;
    }
  }

  Task<void> serve_port(Network& network, std::string address, bool has_faults) {
    const std::unique_ptr<Listener> listener = *network.listen(address);
    std::vector<std::unique_ptr<Stream>> backlog;
    TaskScope connections;
    while (true) {
      backlog.push_back(co_await listener->accept());
      if (has_faults && has_failed) continue;
      connections.spawn(serve_connection(std::move(backlog.back()), has_faults));
    }
  }

  Task<void> run_monitor(Network& network) {
    TaskScope servers;
    servers.spawn(serve_port(network, "member:1", /*has_faults=*/true));
    servers.spawn(serve_port(network, "member:2", /*has_faults=*/false));
    servers.spawn(serve_port(network, "member:3", /*has_faults=*/true));
    co_await sleep_for(1s);
    EtcdMemberOptions options;
    options.listen_client_address = "member:1";
    options.listen_peer_address = "member:2";
    options.members = {{.name = "peer", .peer_address = peer_address}};
    failed_address = co_await wait_for_failed_listener({network, network}, options);
  }

  void run_for(Duration duration) {
    bool is_over = false;
    simulator.schedule_event(duration, [&] { is_over = true; });
    while (!is_over) simulator.run_event();
  }

  bool has_slow_handshakes = false;
  bool has_failed = false;
  /// The ports with faults answer on no connection.
  bool is_peer_hung = false;
  std::string peer_address = "member:2";
  std::string failed_address;
  Simulator simulator{1};
  NetworkFabric fabric{simulator};
  Machine member{simulator, fabric, "member",
                 [this](Network& network) { return run_monitor(network); }};
};

TEST_F(ListenerMonitorTest, SparesAMemberWithSlowHandshakesUntilItsListenerFails) {
  run_for(5s);
  has_slow_handshakes = true;
  run_for(2min);
  EXPECT_EQ(failed_address, "");
  has_failed = true;
  run_for(20s);
  EXPECT_EQ(failed_address, "member:1");
}

TEST_F(ListenerMonitorTest, RestartsBesideAPeerWithAFailedListenerButNotBesideAHungOne) {
  peer_address = "member:3";
  run_for(5s);
  has_failed = is_peer_hung = true;
  run_for(2min);
  EXPECT_EQ(failed_address, "");
  is_peer_hung = false;
  run_for(30s);
  EXPECT_EQ(failed_address, "member:1");
}

}  // namespace
}  // namespace evac::simulation::listener_monitor_test
