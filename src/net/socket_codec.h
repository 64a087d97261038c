#pragma once

#include <sys/uio.h>

#include <span>

#include "base/result.h"

namespace evac {

inline std::span<std::byte> to_span(const iovec& buffer) {
  return {static_cast<std::byte*>(buffer.iov_base), buffer.iov_len};
}

size_t get_total_size(std::span<const iovec> buffers);

/// One direction of a non-blocking socket, for use on any thread. A transfer returns 0 if it would
/// block.
struct SocketAccess {
  /// The end of the stream is ErrorCode::unavailable.
  Result<size_t> receive_bytes(std::span<const iovec> buffers);
  Result<size_t> send_bytes(std::span<const iovec> buffers);

  int descriptor = -1;
  /// Cleared once a further transfer would block.
  bool is_ready = false;
  /// See EventLoop::Watch.
  bool is_hung_up = false;
};

/// Transforms the bytes of a socket. Its calls never block, and return 0 only if `socket` is not
/// ready. Two threads can be in one call of each kind at the same time.
class SocketCodec {
 public:
  virtual ~SocketCodec() = default;

  virtual Result<size_t> receive_bytes(SocketAccess& socket, std::span<const iovec> buffers) = 0;
  /// After it has returned 0, the next call must have the same `buffers`.
  virtual Result<size_t> send_bytes(SocketAccess& socket, std::span<const iovec> buffers) = 0;
};

}  // namespace evac
