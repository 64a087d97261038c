#pragma once

#include "etcd/launcher/etcd_member.h"
#include "net/network.h"

namespace evac {

/// Defragments this member whenever its database is full under the alarm NOSPACE, and ends the
/// alarm if that has made room. A member that is still full raises it again. `options` are
/// normalized.
Task<void> run_space_reclaimer(Network& network, const EtcdMemberOptions& options);

}  // namespace evac
