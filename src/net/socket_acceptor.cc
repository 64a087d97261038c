#include "net/socket_acceptor.h"

#include <sys/socket.h>

#include "base/log.h"

namespace evac {

Task<FileDescriptor> SocketAcceptor::accept_socket() {
  while (true) {
    FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_valid()) co_return socket;
    if (errno == EAGAIN) {
      co_await watch_.readable.wait();
    } else if (errno != ECONNABORTED) {
      log_message(LogLevel::warning, "accept failed: errno={}", errno);
      co_await sleep_for(100ms);
    }
  }
}

}  // namespace evac
