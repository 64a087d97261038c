#include "protocol/request_limits.h"

#include "protocol/access.h"
#include "protocol/method.h"

namespace evac {

size_t get_maximum_body_size(const RpcPeer& peer, uint16_t method) {
  if (!is_restricted(peer.identity) && !(peer.identity && peer.identity->role == kMonitorRole)) {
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

}  // namespace evac
