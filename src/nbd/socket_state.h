#pragma once

#include <cstdint>

#include "base/file_descriptor.h"

/// Asks the kernel, because the event loop's state is outdated after a pause of the process.
namespace evac::nbd {

/// Positions in the output of a TCP socket.
struct SendProgress {
  uint64_t written_bytes = 0;
  uint64_t acknowledged_bytes = 0;
  /// The connection was reset or has timed out.
  bool is_closed = false;
};

SendProgress get_send_progress(const FileDescriptor& socket);
/// If true, all remaining input is in the receive buffer.
bool has_peer_shut_down(const FileDescriptor& socket);

}  // namespace evac::nbd
