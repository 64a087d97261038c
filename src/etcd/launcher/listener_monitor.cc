#include "etcd/launcher/listener_monitor.h"

#include "base/log.h"
#include "etcd/client/gateway_json.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr Duration kPeerTimeout = 4s;
/// Responses are counted instead of time, so that a paused or starved member is not restarted.
constexpr size_t kResponseCount = 16;
/// etcd logs each malformed handshake, so one is sent only after this many responses.
constexpr size_t kSuspicionResponseCount = 4;
constexpr Duration kResponseInterval = 500ms;

/// etcd answers it on both ports without its log, and a launcher refuses it with a response.
Task<Result<HttpResponse>> request_version(HttpClient& client) {
  co_return co_await client.fetch({.target = "/version"});
}

/// Keeps a connection to one port of a member open, and counts its responses.
struct PortPoller {
  /// etcd closes a peer connection after 5 idle seconds.
  Task<void> poll_port(Network& network) {
    HttpClient established(network, address);
    for (;; co_await sleep_for(kResponseInterval)) {
      // This request has no timeout, which would close the only usable connection.
      const Result<HttpResponse> response = co_await request_version(established);
      if (response && response->status == 200) ++response_count;
    }
  }

  std::string address;
  size_t response_count = 0;
};

/// Completes once the server has closed a connection that starts with no TLS record. That takes as
/// little CPU time as a response, whereas a valid handshake can take a hundred times as much.
Task<void> send_malformed_handshake(Network& tcp, std::string address) {
  const auto stream = co_await tcp.connect(std::move(address));
  std::array<std::byte, 64> bytes{};
  if (!stream || !co_await write_all(**stream, bytes)) co_return;
  const iovec buffer{bytes.data(), bytes.size()};
  std::ignore = co_await (*stream)->read_some({&buffer, 1});
}

/// True if either port keeps answering while new connections to `port` are neither served nor
/// refused. The poller of a failed listener cannot reconnect, so the other one also counts.
Task<bool> has_listener_failed(MonitorNetworks networks, const PortPoller& port,
                               const PortPoller& other) {
  // A starting member serves its peer port long before its client port.
  if (port.response_count == 0) co_return false;
  HttpClient fresh(networks.tls, port.address);
  bool is_pending = true;
  const auto send_request = [&]() -> Task<void> {
    std::ignore = co_await request_version(fresh);
    is_pending = false;
  };
  const auto send_malformed_request = [&]() -> Task<void> {
    co_await send_malformed_handshake(networks.tcp, port.address);
    is_pending = false;
  };
  const auto wait_for_responses = [&](size_t count) -> Task<void> {
    const size_t port_limit = port.response_count + count;
    const size_t other_limit = other.response_count + count;
    while (is_pending && port.response_count < port_limit && other.response_count < other_limit) {
      co_await sleep_for(kResponseInterval);
    }
  };
  TaskScope requests;
  requests.spawn(send_request());
  co_await wait_for_responses(kSuspicionResponseCount);
  if (is_pending) requests.spawn(send_malformed_request());
  co_await wait_for_responses(kResponseCount);
  co_return is_pending;
}

/// Without a quorum of them, a restarted member would wait, and the map would be unavailable. A
/// peer that answers only on the open connection of its poller has a failed listener too. It
/// counts, because it then restarts as well, and the launchers compare their logs.
Task<bool> are_peers_responsive(Network& network, const EtcdMemberOptions& options,
                                const std::vector<PortPoller>& peer_ports) {
  const std::vector<EtcdMemberAddresses> members =
      options.reload_members ? options.reload_members().value_or(options.members) : options.members;
  size_t responsive_count = 0;
  for (const EtcdMemberAddresses& member : members) {
    if (member.name == options.name) continue;
    const auto poller = std::ranges::find(peer_ports, member.peer_address, &PortPoller::address);
    const auto count_responses = [&] {
      return poller != peer_ports.end() ? poller->response_count : 0;
    };
    const size_t former_count = count_responses();
    HttpClient peer(network, member.peer_address);
    if (co_await run_with_timeout(kPeerTimeout, request_version(peer)) ||
        count_responses() >= former_count + kSuspicionResponseCount) {
      ++responsive_count;
    }
  }
  co_return responsive_count >= get_etcd_quorum(members.size());
}

Task<std::string> monitor_listener(MonitorNetworks networks, const EtcdMemberOptions& options,
                                   const PortPoller& port, const PortPoller& other,
                                   const std::vector<PortPoller>& peer_ports) {
  for (;; co_await sleep_for(kProbeInterval)) {
    if (!co_await has_listener_failed(networks, port, other)) continue;
    if (co_await are_peers_responsive(networks.tls, options, peer_ports)) co_return port.address;
    log_message(LogLevel::error,
                "etcd accepts no connection at address={}, and is restarted once a quorum of other "
                "members answers on its peer ports",
                port.address);
  }
}

}  // namespace

Task<std::string> wait_for_failed_listener(MonitorNetworks networks,
                                           const EtcdMemberOptions& options) {
  PortPoller client_port{options.listen_client_address};
  PortPoller peer_port{options.listen_peer_address};
  std::vector<PortPoller> peer_ports;
  for (const EtcdMemberAddresses& member : options.members) {
    if (member.name != options.name) peer_ports.push_back({member.peer_address});
  }
  TaskScope pollers;
  for (PortPoller& port : peer_ports) pollers.spawn(port.poll_port(networks.tls));
  pollers.spawn(client_port.poll_port(networks.tls));
  pollers.spawn(peer_port.poll_port(networks.tls));
  std::vector<Task<std::string>> monitors;
  monitors.push_back(monitor_listener(networks, options, client_port, peer_port, peer_ports));
  monitors.push_back(monitor_listener(networks, options, peer_port, client_port, peer_ports));
  co_return co_await wait_for_first(std::move(monitors));
}

}  // namespace evac
