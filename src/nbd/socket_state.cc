#include "nbd/socket_state.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

namespace evac::nbd {
namespace {

/// Errors and POLLHUP count with any `events`.
bool has_poll_event(const FileDescriptor& socket, int16_t events) {
  pollfd request{.fd = socket.get(), .events = events};
  return ::poll(&request, 1, 0) > 0;
}

tcp_info get_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

SendProgress get_send_progress(const FileDescriptor& socket) {
  while (true) {
    const uint64_t acknowledged_bytes = get_tcp_info(socket).tcpi_bytes_acked;
    int unacknowledged_bytes = 0;
    ::ioctl(socket.get(), SIOCOUTQ, &unacknowledged_bytes);
    if (get_tcp_info(socket).tcpi_bytes_acked != acknowledged_bytes) continue;
    return {acknowledged_bytes + unacknowledged_bytes, acknowledged_bytes,
            has_poll_event(socket, 0)};
  }
}

bool has_peer_shut_down(const FileDescriptor& socket) { return has_poll_event(socket, POLLRDHUP); }

}  // namespace evac::nbd
