#include "nbd/local_client.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include <array>
#include <cstring>

namespace evac::nbd {
namespace {

uint32_t get_ipv4_address(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

/// The kernel lists the primary address of a subnet before its secondary ones.
std::vector<InterfaceAddress> list_interface_addresses() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    addresses.push_back({get_ipv4_address(entry->ifa_addr), get_ipv4_address(entry->ifa_netmask)});
  }
  ::freeifaddrs(first);
  return addresses;
}

/// An IPv6 socket has an IPv4 address in its last bytes.
bool has_local_address(const FileDescriptor& socket, in_addr address) {
  sockaddr_in6 local{};
  socklen_t size = sizeof local;
  auto* const generic = reinterpret_cast<sockaddr*>(&local);
  if (::getsockname(socket.get(), generic, &size) != 0) return false;
  if (local.sin6_family == AF_INET) return get_ipv4_address(generic) == ntohl(address.s_addr);
  return std::memcmp(&local.sin6_addr.s6_addr[12], &address, sizeof address) == 0;
}

}  // namespace

uint32_t select_primary_address(const std::vector<InterfaceAddress>& addresses, uint32_t address) {
  for (const auto& [candidate, netmask] : addresses) {
    if (netmask != UINT32_MAX && ((candidate ^ address) & netmask) == 0) return candidate;
  }
  return address;
}

std::string resolve_client_host(const TcpStream& stream) {
  std::string host = stream.get_peer_host();
  in_addr address{};
  if (host.starts_with("127.") || ::inet_pton(AF_INET, host.c_str(), &address) != 1 ||
      !has_local_address(stream.get_socket(), address)) {
    return host;
  }
  address.s_addr = htonl(select_primary_address(list_interface_addresses(), ntohl(address.s_addr)));
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &address, text.data(), text.size());
}

}  // namespace evac::nbd
