#include "net/socket_owner.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <cstring>

#include "net/network.h"

namespace evac {
namespace {

union SocketAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

struct Query {
  nlmsghdr header;
  inet_diag_req_v2 request;
};

/// The start of the kernel's reply; the attributes that follow are truncated.
struct Reply {
  nlmsghdr header;
  inet_diag_msg socket;
};

void copy_endpoint(const SocketAddress& address, __be16& port, std::span<__be32, 4> host) {
  if (address.generic.sa_family == AF_INET) {
    port = address.ipv4.sin_port;
    host[0] = address.ipv4.sin_addr.s_addr;
  } else {
    port = address.ipv6.sin6_port;
    std::memcpy(host.data(), &address.ipv6.sin6_addr, host.size_bytes());
  }
}

Result<Query> make_peer_query(const FileDescriptor& socket) {
  SocketAddress local{};
  SocketAddress peer{};
  socklen_t size = sizeof(SocketAddress);
  if (::getsockname(socket.get(), &local.generic, &size) != 0 ||
      ::getpeername(socket.get(), &peer.generic, &size) != 0) {
    return make_system_error(ErrorCode::not_found, "getpeername", errno);
  }
  Query query{
      {.nlmsg_len = sizeof(Query), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(local.generic.sa_family),
       .sdiag_protocol = IPPROTO_TCP,
       .idiag_states = UINT32_MAX,
       .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_endpoint(peer, query.request.id.idiag_sport, query.request.id.idiag_src);
  copy_endpoint(local, query.request.id.idiag_dport, query.request.id.idiag_dst);
  return query;
}

Result<uid_t> query_owner(const Query& query) {
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  Reply reply{};
  // The kernel queues the reply before `send` returns.
  if (!netlink.is_valid() || ::send(netlink.get(), &query, sizeof query, 0) < 0 ||
      ::recv(netlink.get(), &reply, sizeof reply, MSG_DONTWAIT) < 0) {
    return make_system_error(ErrorCode::io_error, "sock_diag", errno);
  }
  // A closed socket has no inode and reports uid 0. Without a match, the lookup falls back to a
  // listener on the peer's port, which has no destination port.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.socket.idiag_inode == 0 ||
      reply.socket.id.idiag_dport != query.request.id.idiag_dport) {
    return make_error(ErrorCode::not_found, "no process of this host holds the peer socket");
  }
  return reply.socket.idiag_uid;
}

}  // namespace

bool is_loopback_address(std::string_view address) {
  const Result<HostPort> parsed = parse_address(address);
  if (!parsed) return false;
  in_addr ipv4{};
  if (::inet_pton(AF_INET, parsed->host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return parsed->host == "localhost" || parsed->host == "::1";
}

Result<uid_t> find_peer_owner(const FileDescriptor& socket) {
  return query_owner(EVAC_TRY(make_peer_query(socket)));
}

Result<uid_t> find_listener_owner(const FileDescriptor& socket) {
  Query query = EVAC_TRY(make_peer_query(socket));
  query.request.id.idiag_dport = 0;
  return query_owner(query);
}

}  // namespace evac
