#pragma once

#include "net/network.h"
#include "net/socket_codec.h"
#include "net/stream_sockets.h"
#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"

namespace evac {

/// A non-blocking socket on the current EventLoop. Large transfers run on worker threads, so that
/// one loop can use several cores.
class TcpStream final : public Stream {
 public:
  explicit TcpStream(FileDescriptor socket);

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override;
  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override;
  void pause_read() override;
  std::string get_peer_host() const override;
  void mark_as_bulk() override;
  void disable_workers() override { uses_workers_ = false; }

  /// Passes all later bytes through `codec`. After a write has been cancelled, all writes then
  /// fail.
  void set_codec(std::unique_ptr<SocketCodec> codec) { codec_ = std::move(codec); }

  /// Waits until a non-blocking connect has completed.
  Task<Result<void>> finish_connect();
  const FileDescriptor& get_socket() const { return socket_; }

  /// Removes the socket from its loop, so that another thread's loop can use it after `attach`.
  /// Precondition: no read or write is pending.
  void detach() { watch_.reset(); }
  void attach() { watch_.emplace(socket_.get()); }

 private:
  FileDescriptor socket_;
  StreamSocketRegistration registration_{socket_};
  std::optional<EventLoop::Watch> watch_;
  std::unique_ptr<SocketCodec> codec_;
  bool uses_workers_ = true;
  bool has_incomplete_write_ = false;
  std::optional<WorkerJob> read_job_;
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
