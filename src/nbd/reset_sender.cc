#include "nbd/reset_sender.h"

#include <linux/capability.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace evac::nbd {
namespace {

using PacketBytes = std::vector<uint8_t>;

constexpr uint8_t kTcpHeaderSize = 20;
constexpr uint8_t kHopLimit = 64;

struct PacketEndpoint {
  /// Both are in network byte order. An IPv4-mapped address has 4 bytes.
  PacketBytes address;
  std::array<uint8_t, 2> port{};
};

PacketEndpoint parse_endpoint(const sockaddr& address) {
  PacketEndpoint endpoint;
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    endpoint.address.resize(sizeof ipv4.sin_addr);
    std::memcpy(endpoint.address.data(), &ipv4.sin_addr, sizeof ipv4.sin_addr);
    std::memcpy(endpoint.port.data(), &ipv4.sin_port, sizeof ipv4.sin_port);
    return endpoint;
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
  std::span<const uint8_t> bytes(ipv6.sin6_addr.s6_addr);
  if (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) bytes = bytes.last(sizeof(in_addr));
  endpoint.address.assign(bytes.begin(), bytes.end());
  std::memcpy(endpoint.port.data(), &ipv6.sin6_port, sizeof ipv6.sin6_port);
  return endpoint;
}

/// RFC 1071. Precondition: the size of `bytes` is even.
uint16_t compute_internet_checksum(std::span<const uint8_t> bytes) {
  uint32_t sum = 0;
  for (size_t index = 0; index < bytes.size(); index += 2) {
    sum += (uint32_t{bytes[index]} << 8U) | bytes[index + 1];
  }
  while (sum > UINT16_MAX) sum = (sum >> 16U) + (sum & UINT16_MAX);
  return static_cast<uint16_t>(~sum);
}

/// Returns the two addresses and the TCP header, with which both versions of IP end their packet.
PacketBytes make_addressed_syn_ack(const PacketEndpoint& local, const PacketEndpoint& peer) {
  constexpr size_t kDataOffsetIndex = 12;
  constexpr size_t kFlagsIndex = 13;
  constexpr size_t kChecksumIndex = 16;
  constexpr uint8_t kSynAckFlags = 0x12;
  std::array<uint8_t, kTcpHeaderSize> header{local.port[0], local.port[1], peer.port[0],
                                             peer.port[1]};
  header[kDataOffsetIndex] = (kTcpHeaderSize / 4U) << 4U;
  header[kFlagsIndex] = kSynAckFlags;
  PacketBytes bytes = local.address;
  bytes.insert(bytes.end(), peer.address.begin(), peer.address.end());
  bytes.insert(bytes.end(), header.begin(), header.end());
  // The rest of the pseudo-header; the order of the words does not change their sum.
  PacketBytes summed_bytes = {0, IPPROTO_TCP, 0, kTcpHeaderSize};
  summed_bytes.insert(summed_bytes.end(), bytes.begin(), bytes.end());
  const uint16_t checksum = htons(compute_internet_checksum(summed_bytes));
  std::memcpy(&bytes[bytes.size() - kTcpHeaderSize + kChecksumIndex], &checksum, sizeof checksum);
  return bytes;
}

FileDescriptor open_raw_socket(int family) {
  return FileDescriptor(::socket(family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
}

template <typename Address>
void send_packet(const FileDescriptor& socket, PacketBytes header, const PacketBytes& rest,
                 const Address& destination) {
  header.insert(header.end(), rest.begin(), rest.end());
  ::sendto(socket.get(), header.data(), header.size(), 0,
           reinterpret_cast<const sockaddr*>(&destination), sizeof destination);
}

}  // namespace

ResetSender ResetSender::open_sockets() {
  ResetSender sender;
  sender.ipv4_socket_ = open_raw_socket(AF_INET);
  sender.ipv6_socket_ = open_raw_socket(AF_INET6);
  return sender;
}

void ResetSender::send_syn_ack(const sockaddr& local, const sockaddr& peer) const {
  const PacketEndpoint peer_endpoint = parse_endpoint(peer);
  const PacketBytes rest = make_addressed_syn_ack(parse_endpoint(local), peer_endpoint);
  if (peer_endpoint.address.size() == sizeof(in_addr)) {
    sockaddr_in destination{.sin_family = AF_INET};
    std::memcpy(&destination.sin_addr, peer_endpoint.address.data(), sizeof(in_addr));
    // The kernel fills in the length, the identification and the checksum.
    send_packet(ipv4_socket_, {0x45, 0, 0, 0, 0, 0, 0, 0, kHopLimit, IPPROTO_TCP, 0, 0}, rest,
                destination);
    return;
  }
  auto destination = reinterpret_cast<const sockaddr_in6&>(peer);
  // A raw socket takes the port for a protocol number.
  destination.sin6_port = 0;
  send_packet(ipv6_socket_, {0x60, 0, 0, 0, 0, kTcpHeaderSize, IPPROTO_TCP, kHopLimit}, rest,
              destination);
}

void drop_raw_socket_capability() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (::syscall(SYS_capget, &header, sets.data()) != 0) return;
  constexpr uint32_t kOtherCapabilities = ~(1U << CAP_NET_RAW);
  sets[0].effective &= kOtherCapabilities;
  sets[0].permitted &= kOtherCapabilities;
  sets[0].inheritable &= kOtherCapabilities;
  ::syscall(SYS_capset, &header, sets.data());
}

}  // namespace evac::nbd
