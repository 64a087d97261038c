#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace evac {

/// True if `address` is "host:port" with the host "localhost", ::1 or one in 127.0.0.0/8.
bool is_loopback_address(std::string_view address);

/// Asks the kernel (sock_diag) which user owns the other end of the loopback TCP connection
/// `socket`. ErrorCode::not_found if that end is on another host or has been closed.
Result<uid_t> find_peer_owner(const FileDescriptor& socket);
/// Like find_peer_owner, for the listener to which `socket` has connected. The peer socket itself
/// has no owner until it is accepted.
Result<uid_t> find_listener_owner(const FileDescriptor& socket);

}  // namespace evac
