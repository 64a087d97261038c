#include "etcd/launcher/revocation_process.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "config/installed_revocations.h"
#include "config/text_file.h"
#include "etcd/client/key_space.h"
#include "etcd/launcher/listener_monitor.h"
#include "etcd/launcher/space_reclaimer.h"
#include "map/map_keys.h"
#include "net/tcp.h"
#include "net/tls/revocation_list.h"
#include "net/tls/tls.h"
#include "protocol/access.h"
#include "protocol/certificate_messages.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

using Serials = std::set<std::string>;

constexpr size_t kMaximumListSize = 16 * kMiB;
constexpr Duration kRevocationRequestTimeout = 4s;

Result<void> store_list(const EtcdMemberOptions& options, const Serials& serials) {
  return write_text_file(get_revocation_list_path(options),
                         EVAC_TRY(encode_revocation_list(serials, *options.tls)));
}

/// Without the file, etcd refuses every connection.
Result<void> store_missing_list(const EtcdMemberOptions& options, const Serials& serials) {
  std::error_code error;
  if (std::filesystem::exists(get_revocation_list_path(options), error) || error) return {};
  return store_list(options, serials);
}

Result<Serials> load_list(const EtcdMemberOptions& options) {
  const std::filesystem::path path = get_revocation_list_path(options);
  EVAC_TRY(store_missing_list(options, {}));
  Result<Serials> serials =
      decode_revocation_list(EVAC_TRY(read_text_file(path, kMaximumListSize)));
  if (serials) return serials;
  return make_error(ErrorCode::invalid_argument,
                    "path={} is damaged ({}); delete it, and it is rebuilt from the map",
                    path.string(), serials.error().message);
}

Result<Serials> add_installed_serials(const EtcdMemberOptions& options, Serials serials) {
  const size_t stored_count = serials.size();
  const auto installed =
      EVAC_TRY(read_installed_revocations(options.tls->certificate.parent_path()));
  serials.insert(installed.begin(), installed.end());
  if (serials.size() > stored_count) EVAC_TRY(store_list(options, serials));
  return serials;
}

/// The read is serializable, so that a member without a quorum answers too.
Task<Result<Serials>> fetch_controller_serials(HttpClient& member) {
  const std::string start = fmt::format("{}{}", kMapKeyPrefix, kRevocationPrefix);
  static_assert(kRevocationPrefix < kRevokedSerialPrefix);
  std::string end = fmt::format("{}{}", kMapKeyPrefix, kRevokedSerialPrefix);
  ++end.back();
  const HttpRequest request{"/v3/kv/range",
                            fmt::format(R"({{"key":"{}","range_end":"{}","serializable":true}})",
                                        encode_base64(start), encode_base64(end))};
  const Json response = EVAC_CO_TRY(
      co_await run_with_timeout(kRevocationRequestTimeout, call_gateway(member, request)));
  Serials serials;
  for (const Json& message : get_array(response, "kvs")) {
    const auto certificate =
        decode_record<CertificateSummary>(EVAC_CO_TRY(get_bytes(message, "value")));
    // A record of kRevokedSerialPrefix has no role, so it can be a controller's.
    if (certificate && (certificate->role == kControllerRole || certificate->role.empty())) {
      serials.insert(certificate->serial);
    }
  }
  co_return serials;
}

/// Returns 0 for anything but a connected TCP socket.
uint16_t get_local_port(int socket) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in6 address{};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const bool is_connected = ::getpeername(socket, generic, &size) == 0 &&
                            (address.sin6_family == AF_INET || address.sin6_family == AF_INET6) &&
                            ::getsockname(socket, generic, &size) == 0;
  return is_connected ? ntohs(address.sin6_port) : 0;
}

/// etcd checks a certificate only in the handshake, and has no request that closes connections.
/// Its peers and the other controllers reconnect.
Result<void> close_accepted_connections(const EtcdMemberOptions& options) {
  const std::set<uint16_t> ports = {EVAC_TRY(parse_address(options.listen_client_address)).port,
                                    EVAC_TRY(parse_address(options.listen_peer_address)).port};
  const FileDescriptor member(static_cast<int>(::syscall(SYS_pidfd_open, ::getppid(), 0)));
  if (!member.is_valid()) return make_system_error(ErrorCode::io_error, "pidfd_open", errno);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", ::getppid()), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const FileDescriptor socket(static_cast<int>(
        ::syscall(SYS_pidfd_getfd, member.get(), std::stoi(entry->path().filename()), 0)));
    if (!socket.is_valid() && errno != EBADF) {
      return make_system_error(ErrorCode::io_error, "pidfd_getfd", errno);
    }
    if (ports.contains(get_local_port(socket.get()))) ::shutdown(socket.get(), SHUT_RDWR);
  }
  if (!error) return {};
  return make_system_error(ErrorCode::io_error, "cannot list etcd's descriptors", error.value());
}

/// Returns the write end of a pipe whose closing kills this process, also after it has become etcd.
Result<FileDescriptor> create_termination_pipe() {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0 || ::fcntl(ends[0], F_SETOWN, ::getpid()) != 0 ||
      ::fcntl(ends[0], F_SETSIG, SIGKILL) != 0 || ::fcntl(ends[0], F_SETFL, O_ASYNC) != 0) {
    return make_system_error(ErrorCode::io_error, "cannot create a pipe", errno);
  }
  return FileDescriptor(ends[1]);
}

class RevocationEnforcer {
 public:
  RevocationEnforcer(Network& network, const EtcdMemberOptions& options, Serials serials)
      : network_(network), options_(options), enforced_(std::move(serials)) {}

  /// Asks all members, because this one may be empty, or may not have started yet.
  Task<void> poll_members() {
    TaskScope pollers;
    for (const EtcdMemberAddresses& member : options_.members) {
      pollers.spawn(poll_member(member.client_address));
    }
    // An operator can empty the data directory while the launcher waits. A failure is retried.
    for (;; co_await sleep_for(kRevocationPollInterval))
      std::ignore = store_missing_list(options_, stored_);
  }

 private:
  Task<void> poll_member(std::string address) {
    HttpClient member(network_, std::move(address));
    for (;; co_await sleep_for(kRevocationPollInterval)) {
      const Result<Serials> serials = co_await fetch_controller_serials(member);
      if (!serials || std::ranges::includes(enforced_, *serials)) continue;
      known_.insert(serials->begin(), serials->end());
      const Result<void> enforced = enforce_serials();
      if (enforced || std::exchange(last_error_, enforced.error().message) == last_error_) continue;
      log_message(LogLevel::error, "etcd may still serve a revoked controller: cause={}",
                  last_error_);
    }
  }

  Result<void> enforce_serials() {
    if (stored_ != known_) EVAC_TRY(store_list(options_, known_));
    stored_ = known_;
    EVAC_TRY(close_accepted_connections(options_));
    enforced_ = known_;
    log_message(LogLevel::info, "etcd refuses revoked certificates: serial_count={}",
                enforced_.size());
    return {};
  }

  Network& network_;
  const EtcdMemberOptions& options_;
  Serials enforced_;
  Serials stored_ = enforced_;
  Serials known_ = enforced_;
  std::string last_error_;
};

}  // namespace

std::filesystem::path get_revocation_list_path(const EtcdMemberOptions& options) {
  return options.data_directory / "revoked.crl";
}

Result<void> start_revocation_process(const EtcdMemberOptions& options,
                                      const DataDirectory& directory) {
  const Serials serials = EVAC_TRY(add_installed_serials(options, EVAC_TRY(load_list(options))));
  const TlsContext context = EVAC_TRY(TlsContext::load_files(*options.tls));
  const FileDescriptor termination_pipe = EVAC_TRY(create_termination_pipe());
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return make_system_error(ErrorCode::io_error, "cannot fork", errno);
  if (child > 0) {
    // Only a kernel with Yama needs this permission for pidfd_getfd; others return EINVAL.
    ::prctl(PR_SET_PTRACER, child);
    return {};
  }
  // A signal to the whole service must let etcd stop in order.
  for (const int signal_number : {SIGINT, SIGTERM})
    std::ignore = std::signal(signal_number, SIG_IGN);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) std::_Exit(EXIT_SUCCESS);
  ::close(directory.get_lock_descriptor());
  TcpNetwork tcp;
  TlsNetwork tls(tcp, context, std::vector<std::string>{kEtcdRole});
  RevocationEnforcer enforcer(tls, options, serials);
  EventLoop loop;
  TaskScope background;
  background.spawn(enforcer.poll_members());
  background.spawn(run_space_reclaimer(tls, options));
  const std::string address = loop.run(wait_for_failed_listener({tls, tcp}, options));
  log_message(LogLevel::error, "ending etcd, which accepts no connection at address={}", address);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace evac
