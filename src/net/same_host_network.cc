#include "net/same_host_network.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "base/log.h"
#include "net/shared_memory_stream.h"
#include "net/socket_acceptor.h"

namespace evac {
namespace {

/// Its number is the version of the memory layout, so that other versions meet over `inner`.
constexpr std::string_view kSocketNamePrefix = "evac-shared-memory-1/";

/// Creates a socket and calls `attach`, which is `bind` or `connect`, with the name for `address`.
Result<FileDescriptor> open_socket(const std::string& address, decltype(::connect) attach) {
  const std::string name = fmt::format("{}{}{}", '\0', kSocketNamePrefix, address);
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (name.copy(unix_address.sun_path, sizeof unix_address.sun_path) < name.size()) {
    return make_error(ErrorCode::invalid_argument, "address={} is too long for a Unix socket",
                      address);
  }
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid() || attach(socket.get(), reinterpret_cast<const sockaddr*>(&unix_address),
                                   offsetof(sockaddr_un, sun_path) + name.size()) != 0) {
    return make_system_error(ErrorCode::unavailable, "Unix socket", errno);
  }
  return socket;
}

/// An abstract socket has no permissions: every user can bind its name or connect to it.
bool is_peer_same_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == ::geteuid();
}

class SharedMemoryListener final : public Listener {
 public:
  explicit SharedMemoryListener(FileDescriptor socket) : acceptor_(std::move(socket)) {}

  Task<std::unique_ptr<Stream>> accept() override {
    while (true) {
      FileDescriptor socket = co_await acceptor_.accept_socket();
      if (is_peer_same_user(socket)) {
        if (auto stream = offer_shared_memory_stream(std::move(socket))) {
          co_return std::move(*stream);
        }
      }
      co_await yield_round();
    }
  }

 private:
  SocketAcceptor acceptor_;
};

class MergedListener final : public Listener {
 public:
  MergedListener(std::unique_ptr<Listener> first, std::unique_ptr<Listener> second) {
    tasks_.spawn(forward_streams(std::move(first)));
    tasks_.spawn(forward_streams(std::move(second)));
  }

  Task<std::unique_ptr<Stream>> accept() override {
    while (!accepted_) co_await changed_.wait();
    changed_.notify_all();
    co_return std::move(accepted_);
  }

 private:
  Task<void> forward_streams(std::unique_ptr<Listener> listener) {
    while (true) {
      std::unique_ptr<Stream> stream = co_await listener->accept();
      while (accepted_) co_await changed_.wait();
      accepted_ = std::move(stream);
      changed_.notify_all();
    }
  }

  std::unique_ptr<Stream> accepted_;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace

SameHostNetwork::SameHostNetwork(Network& inner) : inner_(inner) {
  const char* setting = ::secure_getenv("EVAC_SHARED_MEMORY");
  const std::string_view value = setting != nullptr ? setting : "1";
  is_enabled_ = value == "1";
  if (!is_enabled_ && value != "0") {
    log_message(LogLevel::warning, "EVAC_SHARED_MEMORY={} is neither 0 nor 1, and counts as 0",
                value);
  }
}

Task<Result<std::unique_ptr<Stream>>> SameHostNetwork::connect(std::string address) {
  if (is_enabled_) {
    Result<FileDescriptor> socket = open_socket(address, ::connect);
    if (socket && is_peer_same_user(*socket)) {
      auto stream = co_await receive_shared_memory_stream(std::move(*socket));
      if (stream) co_return stream;
    }
  }
  co_return co_await inner_.connect(std::move(address));
}

Result<std::unique_ptr<Listener>> SameHostNetwork::listen(const std::string& address) {
  std::unique_ptr<Listener> inner = EVAC_TRY(inner_.listen(address));
  if (!is_enabled_) return inner;
  Result<FileDescriptor> socket = open_socket(address, ::bind);
  if (!socket) {
    log_message(LogLevel::warning, "shared memory is unavailable: address={} cause={}", address,
                socket.error().message);
    return inner;
  }
  EVAC_CHECK(::listen(socket->get(), SOMAXCONN) == 0);
  return std::make_unique<MergedListener>(
      std::move(inner), std::make_unique<SharedMemoryListener>(std::move(*socket)));
}

}  // namespace evac
