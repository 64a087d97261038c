#include "etcd/etcd_member.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

#include "etcd/etcd_command.h"
#include "etcd/start_guard.h"
#include "net/tcp.h"
#include "net/tls.h"

namespace evac {
namespace {

Task<void> promote_then_exit(Network& network, const EtcdMemberOptions& options) {
  co_await complete_rejoin(network, options);
  ::_exit(0);
}

/// Runs until the member is a voter, or until etcd has exited and thereby closed `etcd_socket`.
Task<void> run_promoter(Network& network, const EtcdMemberOptions& options,
                        FileDescriptor etcd_socket) {
  TaskScope scope;
  scope.spawn(promote_then_exit(network, options));
  TcpStream stream(std::move(etcd_socket));
  std::byte unused{};
  const iovec buffer{&unused, 1};
  std::ignore = co_await stream.read_some({&buffer, 1});
}

/// Starts the promoter as a grandchild, because etcd does not reap children. Returns the socket
/// that etcd must inherit.
Result<FileDescriptor> start_promoter(Network& network, const EtcdMemberOptions& options,
                                      DataDirectory& directory) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) != 0) {
    return make_system_error(ErrorCode::io_error, "socketpair", errno);
  }
  FileDescriptor etcd_end(sockets[0]);
  FileDescriptor promoter_end(sockets[1]);
  const pid_t child = ::fork();
  if (child == 0) {
    if (const pid_t grandchild = ::fork(); grandchild != 0) ::_exit(grandchild < 0 ? 1 : 0);
    etcd_end = FileDescriptor();
    directory.close_inherited_lock();
    EventLoop().run(run_promoter(network, options, std::move(promoter_end)));
    ::_exit(0);
  }
  int status = 0;
  if (child > 0) ::waitpid(child, &status, 0);
  if (child > 0 && status == 0) return etcd_end;
  return make_error(ErrorCode::io_error, "cannot fork the process that promotes the etcd member");
}

/// Returns only errors.
Result<void> launch_member(const EtcdMemberOptions& raw_options) {
  const EtcdMemberOptions options = EVAC_TRY(normalize_options(raw_options));
  DataDirectory directory = EVAC_TRY(DataDirectory::lock_directory(options.data_directory));
  TcpNetwork tcp;
  std::optional<TlsNetwork> tls;
  if (options.tls) {
    tls.emplace(tcp, EVAC_TRY(TlsContext::load_files(*options.tls)),
                std::vector<std::string>{kEtcdRole});
  }
  Network& network = tls ? static_cast<Network&>(*tls) : tcp;
  const StartDecision decision =
      EVAC_TRY(EventLoop().run(wait_until_safe_to_start(network, options, directory)));
  const FileDescriptor promoter_socket = EVAC_TRY(start_promoter(network, options, directory));
  return std::unexpected(execute_etcd(options, decision == StartDecision::bootstrap));
}

}  // namespace

Error run_etcd_member(const EtcdMemberOptions& options) { return launch_member(options).error(); }

}  // namespace evac
