#pragma once

#include <functional>
#include <span>
#include <string>

#include "roles/role_config.h"

namespace evac {

inline constexpr uint32_t kMaximumGatewayCount = 32;

/// The shape of a local cluster, fixed when it is created.
struct ClusterOptions {
  uint32_t count_data_disks_per_server() const { return disks_per_server + ssd_disks_per_server; }

  uint32_t server_count = 6;
  uint32_t disks_per_server = 2;
  /// Further data disks, with the model `ssd`.
  uint32_t ssd_disks_per_server = 0;
  /// 0 selects one rack per server.
  uint32_t rack_count = 0;
  uint64_t disk_size = 512 * kMiB;
  DiskModel disk_model = DiskModel::none;
  /// Of each server's flash device; 0 for none.
  uint64_t flash_size = 0;
  uint64_t extent_size = 4 * kMiB;
  uint32_t gateway_count = 2;
  uint32_t etcd_member_count = kSmallEtcdMemberCount;
  /// Below the range from which Linux assigns the ports of outgoing connections.
  uint32_t base_port = 10800;
  /// Shards of each storage server; 0 selects get_default_shard_count.
  uint32_t thread_count = 0;
  bool prewrite = false;
  bool has_compact_disks = false;
  bool has_plaintext_disks = false;
  /// etcd uses TLS in either case.
  bool uses_tls = false;
  Duration grace_period = 15s;
};

/// One member of ClusterOptions, as an option of `cluster up` and as a key of cluster.toml.
struct ClusterOptionField {
  /// "disk_size" is the option --disk-size.
  std::string key;
  /// Empty for a boolean option, which takes no value on the command line.
  std::string value_name;
  std::string description;
  std::function<Result<void>(std::string_view, ClusterOptions&)> parse;
  /// Equal values have equal texts.
  std::function<std::string(const ClusterOptions&)> format;

  std::string get_option_name() const;
};

std::span<const ClusterOptionField> get_cluster_option_fields();

/// Replaces the zeros that select a default, and checks the options against each other.
Result<void> resolve_cluster_options(ClusterOptions& options);

}  // namespace evac
