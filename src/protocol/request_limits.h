#pragma once

#include "net/rpc/rpc_server.h"

namespace evac {

/// Of a report of sessions or latencies from a restricted certificate.
inline constexpr size_t kMaximumReportSize = kMiB;

/// Returns the largest body that `peer` may send with `method`. A decoded body can take 80 times
/// its size, so a client or reader may send only what the volumes of one certificate need.
size_t get_maximum_body_size(const RpcPeer& peer, uint16_t method);

/// See RpcServer::set_memory_limit.
size_t get_client_memory_limit(const RpcPeer& peer);

}  // namespace evac
