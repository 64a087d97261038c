#pragma once

#include <cstdint>

#include "base/file_descriptor.h"
#include "runtime/runtime.h"

/// Asks the kernel, because the event loop's state is outdated after a pause of the process.
namespace evac::nbd {

/// Positions in the output of a TCP socket.
struct SendProgress {
  uint64_t written_bytes = 0;
  uint64_t acknowledged_bytes = 0;
  /// The connection was reset or has timed out.
  bool is_closed = false;
};

/// What a TCP socket has lately received.
struct ReceiveState {
  Duration time_since_data{};
  /// Includes the answers to keepalive probes.
  Duration time_since_segment{};
  /// Data or the end of the stream is waiting to be read.
  bool has_input = false;
};

ReceiveState get_receive_state(const FileDescriptor& socket);
SendProgress get_send_progress(const FileDescriptor& socket);
/// If true, all remaining input is in the receive buffer.
bool has_peer_shut_down(const FileDescriptor& socket);

}  // namespace evac::nbd
