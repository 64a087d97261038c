#include "controller/services/client_names.h"

#include <ranges>

#include "net/socket_owner.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// Bounds what a sender can add to a volume's record.
constexpr size_t kMaximumHostLength = 300;
constexpr size_t kMaximumRouteCount = 16;

constexpr std::string_view kLocalHostPrefix = "localhost.";

std::string normalize_host(const std::string& host) { return host == "::1" ? "127.0.0.1" : host; }

bool is_loopback_host(std::string_view host) { return host.starts_with("127."); }

std::string format_client_name(const RpcPeer& peer, const std::string& peer_host,
                               const ClientIdentity& client) {
  std::string name = peer.identity ? peer.identity->name : "";
  std::string host = normalize_host(peer_host);
  if (!client.host.empty() && !is_restricted(peer.identity)) {
    name = client.certificate_name;
    // Every gateway has its own loopback network, whose clients run on the gateway's host.
    const std::string client_host = normalize_host(client.host);
    if (!is_loopback_host(client_host) || is_loopback_host(host)) host = client_host;
  }
  return name.empty() ? host : name + "@" + host;
}

}  // namespace

std::string resolve_client_name(const RpcPeer& peer, const ClientIdentity& client) {
  return format_client_name(peer, peer.host, client);
}

ClientNames::ClientNames(const ControllerOptions& options) : controller_name_(options.name) {
  if (!is_loopback_address(options.listen_address)) {
    local_host_ = fmt::format("{}{}", kLocalHostPrefix, options.name);
  }
}

std::string ClientNames::resolve_sender_host(const RpcPeer& peer) const {
  return !local_host_.empty() && is_loopback_host(normalize_host(peer.host)) ? local_host_
                                                                             : peer.host;
}

std::vector<HostAddress> ClientNames::list_addresses(const RpcPeer& peer,
                                                     const ClientIdentity& client,
                                                     const SenderHosts& hosts) const {
  std::vector<HostAddress> addresses;
  const auto add_address = [&](const std::string& controller, const std::string& host,
                               uint64_t machine_id = 0) {
    if (host.empty() || std::max(controller.size(), host.size()) > kMaximumHostLength) return;
    HostAddress address{.controller = controller,
                        .name = format_client_name(peer, host, client),
                        .machine_id = machine_id};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  };
  addresses.push_back(
      {controller_name_, format_client_name(peer, resolve_sender_host(peer), client)});
  for (const SenderHost& sender : hosts | std::views::take(kMaximumRouteCount)) {
    if (!sender.controller.empty() && sender.controller != controller_name_) {
      add_address(sender.controller, sender.host);
    }
    if (!is_loopback_host(normalize_host(sender.source_host)))
      add_address("", sender.source_host, sender.machine_id);
  }
  return addresses;
}

std::string ClientNames::resolve_owner_name(const VolumeRecord& volume, const RpcPeer& peer,
                                            const ClientIdentity& client,
                                            const SenderHosts& hosts) const {
  const auto is_owner = [&](const std::string& name) {
    return name == volume.owner || name == volume.sessions.last_owner;
  };
  const std::vector<HostAddress> addresses = list_addresses(peer, client, hosts);
  std::vector<std::string> observed_names = {addresses.front().name};
  for (const HostAddress& address : addresses | std::views::drop(1)) {
    if (address.is_observed()) observed_names.push_back(address.name);
  }
  std::vector<std::string> names = observed_names;
  // A controller that has not answered the client can have recorded another name.
  if (std::ranges::any_of(hosts, &std::string::empty, &SenderHost::controller)) {
    const auto add_if_same_host = [&](const std::string& owner) {
      if (is_same_host(volume, owner, addresses)) names.push_back(owner);
    };
    add_if_same_host(volume.has_owner() ? volume.owner : volume.sessions.last_owner);
    std::ranges::for_each(volume.fences.owners, add_if_same_host);
  }
  const auto get_rank = [&](const std::string& name) {
    const bool is_fenced = is_fenced_client(volume, name);
    const auto observer_count = std::ranges::count(observed_names, name);
    const bool is_observed = observer_count > 0;
    return std::tuple(
        is_observed && is_fenced, is_observed && is_owner(name), is_fenced, is_owner(name),
        !name.substr(name.rfind('@') + 1).starts_with(kLocalHostPrefix), observer_count);
  };
  return *std::ranges::max_element(names, {}, get_rank);
}

}  // namespace evac
