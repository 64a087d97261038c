#include "protocol/request_limits.h"

#include "protocol/access.h"
#include "protocol/method.h"

namespace evac {
namespace {

bool has_request_limits(const std::optional<PeerIdentity>& identity) {
  return is_restricted(identity) || (identity && identity->role == kMonitorRole);
}

}  // namespace

size_t get_maximum_body_size(const RpcPeer& peer, uint16_t method) {
  if (!has_request_limits(peer.identity)) {
    const bool is_operator = !peer.identity || peer.identity->role == kOperatorRole;
    return is_operator && Method{method} == Method::restore_map ? kMaximumStateSize
                                                                : kMaximumBodySize;
  }
  switch (Method{method}) {
    case Method::report_latency:
    case Method::report_sessions:
      return kMaximumReportSize;
    case Method::lookup_disks:
      return 128 * kKiB;
    default:
      return 16 * kKiB;
  }
}

size_t get_client_memory_limit(const RpcPeer& peer) {
  return has_request_limits(peer.identity) ? 512 * kMiB : 0;
}

}  // namespace evac
