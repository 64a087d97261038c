#pragma once

#include <memory>
#include <string>
#include <vector>

#include "map/map_store.h"
#include "net/network.h"

namespace evac {

/// Returns a MapStore on the etcd members at `client_addresses` ("host:port", at least one). It
/// connects on first use and belongs to the runtime of that use. `network` must outlive it;
/// for TLS, pass a TlsNetwork that requires kEtcdRole.
std::unique_ptr<MapStore> create_etcd_store(Network& network,
                                            std::vector<std::string> client_addresses);

}  // namespace evac
