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
constexpr Duration kResponseInterval = 500ms;

/// etcd answers it on both ports without its log, and a launcher refuses it with a response.
Task<Result<HttpResponse>> request_version(HttpClient& client) {
  co_return co_await client.fetch({.target = "/version"});
}

/// True if `established` keeps answering while a new connection is neither served nor refused.
Task<bool> has_listener_failed(Network& network, HttpClient& established) {
  // These requests have no timeout, which would close the only usable connection.
  if (!co_await request_version(established)) co_return false;
  HttpClient fresh(network, established.get_address());
  bool is_pending = true;
  const auto send_request = [&]() -> Task<void> {
    std::ignore = co_await request_version(fresh);
    is_pending = false;
  };
  TaskScope requests;
  requests.spawn(send_request());
  for (size_t count = 0; count < kResponseCount; ++count) {
    co_await sleep_for(kResponseInterval);
    if (!is_pending || !co_await request_version(established)) co_return false;
  }
  co_return is_pending;
}

/// Without one of them, a restarted member would wait, and the cluster would lose its quorum.
Task<bool> are_peers_responsive(Network& network, const EtcdMemberOptions& options) {
  for (const EtcdMemberAddresses& member : std::span(options.members).subspan(1)) {
    HttpClient peer(network, member.peer_address);
    if (!co_await run_with_timeout(kPeerTimeout, request_version(peer))) co_return false;
  }
  co_return true;
}

/// Runs are_peers_responsive while it polls `established`, which etcd closes after 5 idle seconds.
Task<bool> check_peers_with_keepalive(Network& network, const EtcdMemberOptions& options,
                                      HttpClient& established) {
  std::optional<bool> are_responsive;
  const auto check_peers = [&]() -> Task<void> {
    are_responsive = co_await are_peers_responsive(network, options);
  };
  TaskScope checks;
  checks.spawn(check_peers());
  for (bool is_connected = true; !are_responsive.has_value();) {
    co_await sleep_for(kResponseInterval);
    if (is_connected) is_connected = (co_await request_version(established)).has_value();
  }
  co_return *are_responsive;
}

Task<std::string> monitor_listener(Network& network, const EtcdMemberOptions& options,
                                   std::string address) {
  HttpClient established(network, address);
  for (;; co_await sleep_for(kProbeInterval)) {
    if (!co_await has_listener_failed(network, established)) continue;
    if (co_await check_peers_with_keepalive(network, options, established)) co_return address;
    log_message(LogLevel::error,
                "etcd accepts no connection at address={}, and is restarted once both other "
                "members answer on their peer ports",
                address);
  }
}

}  // namespace

Task<std::string> wait_for_failed_listener(Network& network, const EtcdMemberOptions& options) {
  std::vector<Task<std::string>> monitors;
  monitors.push_back(monitor_listener(network, options, options.listen_client_address));
  monitors.push_back(monitor_listener(network, options, options.listen_peer_address));
  return wait_for_first(std::move(monitors));
}

}  // namespace evac
