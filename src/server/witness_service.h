#pragma once

#include "net/rpc/rpc_server.h"
#include "net/tls/certificate_registry.h"

namespace evac {

/// Gives the revoked serial numbers to processes that reach no controller.
void add_witness_service(const CertificateRegistry& registry, RpcServer& server);

}  // namespace evac
