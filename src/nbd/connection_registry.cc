#include "nbd/connection_registry.h"

#include <netinet/in.h>

#include <sstream>

#include "base/log.h"
#include "runtime/task_scope.h"

namespace evac::nbd {
namespace {

constexpr Duration kStoreInterval = 200ms;
constexpr Duration kStoreRetryInterval = 1min;
constexpr Duration kResetInterval = 1s;
/// A firewall passes the SYN again only 10 s after the last reset, and each SYN-ACK causes one.
constexpr Duration kSynAckInterval = 30s;
/// By then a client's default keepalive has found the loss.
constexpr Duration kResetTimeout = 2h;

/// `get_address` is getsockname or getpeername. Returns an empty string on failure.
std::string format_endpoint(const FileDescriptor& socket,
                            int (*get_address)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* const address = reinterpret_cast<sockaddr*>(&storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (get_address(socket.get(), address, &size) != 0 ||
      ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return format_address({host.data(), static_cast<uint16_t>(std::stoul(port.data()))});
}

/// A half-open connection answers a SYN with an acknowledgement, to which this kernel replies with
/// a reset (RFC 9293, 3.5.1). The next SYN is then refused. Returns true once nothing is left to
/// do.
bool try_reset(const FileDescriptor& socket, const addrinfo& peer) {
  if (::connect(socket.get(), peer.ai_addr, peer.ai_addrlen) == 0) return true;
  // With EADDRNOTAVAIL, this kernel still knows the connection, and closes it itself.
  return errno == ECONNREFUSED || errno == EISCONN || errno == EADDRNOTAVAIL;
}

}  // namespace

Task<void> ConnectionRegistry::bind_former_connections() {
  const Result<std::string> text =
      co_await directory_.update_file(file_name_, [](const std::string& stored) { return stored; });
  stored_text_ = text.value_or("");
  std::istringstream stream(stored_text_);
  for (std::string line; std::getline(stream, line);) {
    if (const Result<void> result = bind_former_connection(line); !result) {
      log_message(LogLevel::warning, "cannot reset a former connection: addresses={} cause={}",
                  line, result.error().message);
    }
  }
}

Result<void> ConnectionRegistry::bind_former_connection(const std::string& line) {
  const size_t separator = line.find(' ');
  AddressList local = EVAC_TRY(resolve_address(line.substr(0, separator), AI_NUMERICHOST));
  AddressList peer = EVAC_TRY(resolve_address(line.substr(separator + 1), AI_NUMERICHOST));
  FileDescriptor socket(::socket(local->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  // The host can get the address after the gateway has started.
  ::setsockopt(socket.get(), IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof is_enabled);
  if (::bind(socket.get(), local->ai_addr, local->ai_addrlen) != 0) {
    return make_system_error(ErrorCode::unavailable, "bind", errno);
  }
  former_connections_.emplace_back(line, std::move(socket), std::move(local), std::move(peer));
  lines_.insert(line);
  return {};
}

Task<void> ConnectionRegistry::run() {
  TaskScope resets;
  resets.spawn(reset_former_connections());
  while (true) {
    co_await sleep_for(kStoreInterval);
    std::string text = format_connections();
    if (text == stored_text_) continue;
    const Result<std::string> stored =
        co_await directory_.update_file(file_name_, [text](const std::string&) { return text; });
    if (stored) {
      stored_text_ = std::move(text);
    } else {
      log_message(LogLevel::warning, "cannot store the connections: cause={}",
                  stored.error().message);
      co_await sleep_for(kStoreRetryInterval);
    }
  }
}

Task<void> ConnectionRegistry::reset_former_connections() {
  const TimePoint deadline = get_now() + kResetTimeout;
  TimePoint next_syn_ack_time = get_now() + kResetInterval;
  while (!former_connections_.empty()) {
    former_connections_.remove_if([&](const FormerConnection& connection) {
      if (!try_reset(connection.socket, *connection.peer) && get_now() < deadline) return false;
      remove_connection(connection.line);
      return true;
    });
    if (get_now() >= next_syn_ack_time) {
      next_syn_ack_time = get_now() + kSynAckInterval;
      for (const FormerConnection& connection : former_connections_) {
        reset_sender_.send_syn_ack(*connection.local->ai_addr, *connection.peer->ai_addr);
      }
    }
    co_await sleep_for(kResetInterval);
  }
  reset_sender_ = {};
}

std::string ConnectionRegistry::add_connection(const FileDescriptor& socket) {
  const std::string peer = format_endpoint(socket, ::getpeername);
  if (peer.empty()) return {};
  const std::string line = format_endpoint(socket, ::getsockname) + " " + peer;
  const std::lock_guard lock(mutex_);
  return *lines_.insert(line);
}

void ConnectionRegistry::remove_connection(const std::string& line) {
  const std::lock_guard lock(mutex_);
  lines_.extract(line);
}

std::string ConnectionRegistry::format_connections() {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const std::string& line : lines_) text += line + "\n";
  return text;
}

}  // namespace evac::nbd
