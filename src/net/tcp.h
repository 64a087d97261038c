#pragma once

#include "net/network.h"
#include "runtime/event_loop.h"

namespace evac {

/// A non-blocking socket on the current EventLoop.
class TcpStream final : public Stream {
 public:
  explicit TcpStream(FileDescriptor socket);

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override;
  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override;
  std::string get_peer_host() const override;
  void mark_as_bulk() override;

  /// Waits until a non-blocking connect has completed.
  Task<Result<void>> finish_connect();
  const FileDescriptor& get_socket() const { return socket_; }

  /// Removes the socket from its loop, so that another thread's loop can use it after `attach`.
  /// Precondition: no read or write is pending.
  void detach() { watch_.reset(); }
  void attach() { watch_.emplace(socket_.get()); }

 private:
  FileDescriptor socket_;
  std::optional<EventLoop::Watch> watch_;
};

/// The peers with which a network communicates.
enum class Admission : uint8_t {
  all,
  /// A listener accepts only local sockets of this process's user or of root, and a connection to
  /// a loopback address must reach a listener of one of them.
  same_user,
};

/// Creates TcpStreams. Immutable, so threads may share it.
class TcpNetwork final : public Network {
 public:
  TcpNetwork() = default;
  explicit TcpNetwork(Admission admission) : admission_(admission) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;

 private:
  Admission admission_ = Admission::all;
};

}  // namespace evac
