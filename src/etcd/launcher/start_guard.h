#pragma once

#include "etcd/launcher/data_directory.h"
#include "etcd/launcher/etcd_command.h"
#include "etcd/launcher/start_decision.h"
#include "net/network.h"

namespace evac {

/// Waits until the member may start, which is when `decide_start` allows it, when an operator
/// forces it, or when the other members have a quorum. In the last case the data directory is
/// discarded and the member is added again with a new id. `options` are normalized.
/// The peer port is free again on return.
Task<Result<EtcdStart>> wait_until_safe_to_start(Network& network, const EtcdMemberOptions& options,
                                                 const DataDirectory& directory);

}  // namespace evac
