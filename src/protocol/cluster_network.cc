#include "protocol/cluster_network.h"

#include "protocol/access.h"

namespace evac {

Task<Result<std::unique_ptr<Stream>>> ClusterNetwork::connect(std::string address) {
  Network& transport = get_transport(address);
  if (!tls_) co_return co_await transport.connect(std::move(address));
  TlsNetwork network(transport, *tls_, {is_controller(address) ? kControllerRole : kStorageRole});
  co_return co_await network.connect(std::move(address));
}

Result<std::unique_ptr<Listener>> ClusterNetwork::listen(const std::string& address) {
  Network& transport = get_transport(address);
  return tls_ ? TlsNetwork(transport, *tls_).listen(address) : transport.listen(address);
}

bool ClusterNetwork::is_controller(const std::string& address) const {
  return std::ranges::count(controller_addresses_, address) > 0;
}

Network& ClusterNetwork::get_transport(const std::string& address) {
  return is_controller(address) ? static_cast<Network&>(tcp_) : same_host_;
}

}  // namespace evac
