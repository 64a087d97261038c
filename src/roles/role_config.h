#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/log.h"
#include "controller/controller.h"
#include "controller/web/web_options.h"
#include "disk/device/open_device.h"
#include "etcd/launcher/etcd_member.h"
#include "nbd/gateway.h"
#include "protocol/access.h"
#include "server/storage_shard.h"

/// The files of `evac run`; see docs/reference/configuration.md.
namespace evac {

/// In the order of the alternatives of RoleConfig::role.
inline constexpr std::array kServerRoles = {kStorageRole, kControllerRole, kEtcdRole, kGatewayRole};
inline constexpr uint32_t kMaximumThreadCount = 256;
inline constexpr Duration kDefaultRevocationTimeout = 5min;

struct StorageConfig {
  /// Shard i uses the ports of `listen_address` and `advertised_address` plus i.
  ShardOptions get_shard_options(uint32_t shard_index) const;
  DeviceOptions get_device_options(const DiskSpecification& disk) const;

  /// The options of shard 0.
  ShardOptions first_shard;
  std::filesystem::path data_directory;
  /// Absent for real disks.
  std::optional<DiskModel> simulation_model;
  bool prewrite = false;
  bool has_compact_disks = false;
  /// For the disks that do not set their own.
  DiskOverrides disk_overrides;
  /// See StoreOptions::read_cache_bytes.
  std::optional<uint64_t> read_cache_bytes;
  Duration revocation_timeout = kDefaultRevocationTimeout;
};

struct ControllerConfig {
  ControllerOptions options;
  WebOptions web;
  std::filesystem::path data_directory;
  std::vector<std::string> etcd_addresses;
  /// The credential directory for etcd; empty without TLS.
  std::filesystem::path etcd_certificates;
};

struct GatewayConfig {
  GatewayOptions options;
  std::filesystem::path data_directory;
  Duration revocation_timeout = kDefaultRevocationTimeout;
};

struct RoleConfig {
  std::string name;
  LogLevel log_level = LogLevel::info;
  LogFormat log_format = LogFormat::text;
  /// Absolute. Relative disk paths are resolved against it.
  std::filesystem::path data_directory;
  /// The credential directory; empty without TLS.
  std::filesystem::path certificates;
  /// Without TLS, listeners accept every connection.
  bool is_network_trusted = false;
  std::variant<StorageConfig, ControllerConfig, EtcdMemberOptions, GatewayConfig> role;
};

Result<RoleConfig> load_role_config(const std::filesystem::path& path);
/// Refuses credentials that the peers of the process would reject.
Result<std::optional<TlsContext>> load_role_credentials(const RoleConfig& config);

/// The number of shards of a server that does not set `threads`.
uint32_t get_default_shard_count(size_t disk_count);

Result<DiskModel> parse_disk_model(std::string_view text);
std::string_view get_model_name(DiskModel model);
/// Parses a power of two from 64 KiB to 4 GiB.
Result<uint64_t> parse_extent_size(std::string_view text);
/// Parses a size of at least 64 MiB.
Result<uint64_t> parse_disk_size(std::string_view text);
Result<double> parse_latency_ratio(std::string_view text);

}  // namespace evac
