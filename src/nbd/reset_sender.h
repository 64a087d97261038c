#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace evac::nbd {

/// Makes the peer of a half-open connection reveal its sequence numbers through a stateful
/// firewall, which drops a SYN on an established connection but passes a SYN-ACK. The peer answers
/// with an acknowledgement, and this kernel answers that with a reset.
class ResetSender {
 public:
  /// Without CAP_NET_RAW, returns a sender that sends nothing. Its sockets cannot receive.
  static ResetSender open_sockets();

  /// Precondition: both addresses have the family AF_INET, or both AF_INET6.
  void send_syn_ack(const sockaddr& local, const sockaddr& peer) const;

 private:
  FileDescriptor ipv4_socket_;
  FileDescriptor ipv6_socket_;
};

/// Removes CAP_NET_RAW from the calling thread, and from the threads that it starts afterwards.
void drop_raw_socket_capability();

}  // namespace evac::nbd
