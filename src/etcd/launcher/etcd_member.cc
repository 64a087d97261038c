#include "etcd/launcher/etcd_member.h"

#include "etcd/launcher/etcd_command.h"
#include "etcd/launcher/revocation_process.h"
#include "etcd/launcher/start_guard.h"
#include "net/tcp.h"
#include "net/tls/tls.h"

namespace evac {
namespace {

/// Returns only errors.
Result<void> launch_member(const EtcdMemberOptions& raw_options) {
  const EtcdMemberOptions options = EVAC_TRY(normalize_options(raw_options));
  const DataDirectory directory = EVAC_TRY(DataDirectory::lock_directory(options.data_directory));
  if (options.tls) EVAC_TRY(start_revocation_process(options, directory));
  TcpNetwork tcp;
  std::optional<TlsNetwork> tls;
  if (options.tls) {
    tls.emplace(tcp, EVAC_TRY(TlsContext::load_files(*options.tls)),
                std::vector<std::string>{kEtcdRole});
  }
  Network& network = tls ? static_cast<Network&>(*tls) : tcp;
  const EtcdStart start =
      EVAC_TRY(EventLoop().run(wait_until_safe_to_start(network, options, directory)));
  return std::unexpected(execute_etcd(options, start));
}

}  // namespace

Error run_etcd_member(const EtcdMemberOptions& options) { return launch_member(options).error(); }

}  // namespace evac
