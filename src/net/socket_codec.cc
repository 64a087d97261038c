#include "net/socket_codec.h"

#include <sys/socket.h>

namespace evac {
namespace {

msghdr make_message(std::span<const iovec> buffers) {
  return {.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
}

}  // namespace

size_t get_total_size(std::span<const iovec> buffers) {
  size_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  return size;
}

Result<size_t> SocketAccess::receive_bytes(std::span<const iovec> buffers) {
  if (!is_ready) return 0;
  msghdr message = make_message(buffers);
  const ssize_t size = ::recvmsg(descriptor, &message, 0);
  if (size > 0) {
    // A short read emptied the socket, which saves the call that would return EAGAIN.
    is_ready = static_cast<size_t>(size) == get_total_size(buffers) || is_hung_up;
    return size;
  }
  if (size == 0) return make_error(ErrorCode::unavailable, "connection closed by peer");
  if (errno != EAGAIN) return make_system_error(ErrorCode::unavailable, "receive", errno);
  is_ready = false;
  return 0;
}

Result<size_t> SocketAccess::send_bytes(std::span<const iovec> buffers) {
  if (!is_ready) return 0;
  const msghdr message = make_message(buffers);
  const ssize_t size = ::sendmsg(descriptor, &message, MSG_NOSIGNAL);
  if (size >= 0) return size;
  if (errno != EAGAIN) return make_system_error(ErrorCode::unavailable, "send", errno);
  is_ready = false;
  return 0;
}

}  // namespace evac
