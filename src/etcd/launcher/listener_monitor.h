#pragma once

#include "etcd/launcher/etcd_member.h"
#include "net/network.h"

namespace evac {

struct MonitorNetworks {
  Network& tls;
  /// Reaches the same addresses without a handshake.
  Network& tcp;
};

/// A TLS listener of etcd ends at its first error, such as EMFILE, while the open connections keep
/// working. Completes when that has happened to this member and a quorum of others answers, so that
/// it can restart. Returns the listener's address. `options` are normalized.
Task<std::string> wait_for_failed_listener(MonitorNetworks networks,
                                           const EtcdMemberOptions& options);

}  // namespace evac
