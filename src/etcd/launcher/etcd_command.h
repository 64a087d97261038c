#pragma once

#include <set>

#include "base/time.h"
#include "etcd/launcher/etcd_member.h"

namespace evac {

inline constexpr Duration kElectionTimeout = 500ms;

/// Checks `options` and returns them with the listen addresses filled in, the etcd binary as a
/// path with its version, and this member first in `members`.
Result<EtcdMemberOptions> normalize_options(EtcdMemberOptions options);

std::string format_url(const EtcdMemberOptions& options, const std::string& address);

struct EtcdStart {
  bool is_new_cluster = false;
  /// Gives a new cluster another id than an earlier one at the same addresses.
  std::string bootstrap_token;
  /// The peer URLs of configured members that the cluster lacks, because it is still growing.
  std::set<std::string> omitted_peer_urls;
};

/// Replaces the process with etcd. `options` are normalized. Returns only on failure.
Error execute_etcd(const EtcdMemberOptions& options, const EtcdStart& start);

}  // namespace evac
