#pragma once

#include "base/time.h"
#include "etcd/launcher/etcd_member.h"

namespace evac {

inline constexpr Duration kElectionTimeout = 500ms;

/// Checks `options` and returns them with the listen addresses filled in, the etcd binary as a
/// path, and this member first in `members`.
Result<EtcdMemberOptions> normalize_options(EtcdMemberOptions options);

std::string format_url(const EtcdMemberOptions& options, const std::string& address);

/// Replaces the process with etcd. `options` are normalized. Returns only on failure.
Error execute_etcd(const EtcdMemberOptions& options, bool is_new_cluster);

}  // namespace evac
