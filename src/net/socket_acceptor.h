#pragma once

#include "runtime/event_loop.h"

namespace evac {

/// Accepts the connections of a listening, non-blocking socket on the current EventLoop.
class SocketAcceptor {
 public:
  explicit SocketAcceptor(FileDescriptor socket)
      : socket_(std::move(socket)), watch_(socket_.get()) {}

  /// Returns a non-blocking socket. Errors are logged and retried.
  Task<FileDescriptor> accept_socket();

 private:
  FileDescriptor socket_;
  EventLoop::Watch watch_;
};

}  // namespace evac
