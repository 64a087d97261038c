#include "protocol/cluster_network.h"

#include "net/source_host.h"
#include "protocol/access.h"

namespace evac {

Task<Result<std::unique_ptr<Stream>>> ClusterNetwork::connect(std::string address) {
  if (!tls_) co_return co_await tcp_.connect(std::move(address));
  TlsNetwork network(tcp_, *tls_, {is_controller(address) ? kControllerRole : kStorageRole});
  co_return co_await network.connect(std::move(address));
}

Result<std::unique_ptr<Listener>> ClusterNetwork::listen(const std::string& address) {
  return tls_ ? TlsNetwork(tcp_, *tls_).listen(address) : tcp_.listen(address);
}

Task<std::string> ClusterNetwork::find_source_host(std::string address) {
  return look_up_source_host(std::move(address));
}

uint64_t ClusterNetwork::get_machine_id() const { return read_machine_id(); }

CertificateRegistry* ClusterNetwork::get_client_registry() const {
  // A gateway has a RevocationFollower.
  return tls_ && tls_->get_identity().role != kGatewayRole ? tls_->get_registry().get() : nullptr;
}

bool ClusterNetwork::is_controller(const std::string& address) const {
  return std::ranges::count(controller_addresses_, address) > 0;
}

}  // namespace evac
