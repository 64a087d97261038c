#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/tls/tls_files.h"

namespace evac {

inline constexpr size_t kSmallEtcdMemberCount = 3;
/// Five members start after a power loss with one of them absent.
inline constexpr size_t kLargeEtcdMemberCount = 5;

constexpr bool is_valid_etcd_member_count(size_t member_count) {
  return member_count == kSmallEtcdMemberCount || member_count == kLargeEtcdMemberCount;
}

constexpr size_t get_etcd_quorum(size_t member_count) { return member_count / 2 + 1; }

/// The advertised "host:port" addresses of one etcd member.
struct EtcdMemberAddresses {
  std::string name;
  std::string client_address;
  std::string peer_address;
};

struct EtcdMemberOptions {
  /// The name of this member in `members`.
  std::string name;
  /// Created with mode 0700 if it is missing.
  std::filesystem::path data_directory;
  /// Local addresses to bind; empty for the advertised ones.
  std::string listen_client_address;
  std::string listen_peer_address;
  /// All three or five members. Every member must have the same list.
  std::vector<EtcdMemberAddresses> members;
  /// Returns the `members` of the next start, which differ after a member's replacement. Optional.
  std::function<Result<std::vector<EtcdMemberAddresses>>()> reload_members;
  /// A path, or a name to look up in PATH.
  std::string etcd_binary = "etcd";
  /// Enables mutual TLS on both ports. The certificate needs kEtcdRole and the advertised hosts.
  /// Every certificate of the authority has full access, so give etcd an authority of its own.
  std::optional<TlsFiles> tls;
  /// The size of the database at which etcd raises the alarm NOSPACE.
  uint64_t quota_bytes = uint64_t{8} << 30U;
  /// The major, minor and patch version of `etcd_binary`. normalize_options sets it.
  std::array<int, 3> etcd_version{};
};

/// Blocks until this member can start without endangering committed writes (see
/// docs/operations/etcd.md), then replaces the process with etcd, which keeps the process id.
/// Returns only on failure.
Error run_etcd_member(const EtcdMemberOptions& options);

}  // namespace evac
