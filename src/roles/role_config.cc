#include "roles/role_config.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "config/config_table.h"
#include "config/credentials.h"
#include "config/units.h"
#include "net/socket_owner.h"
#include "protocol/discovery_messages.h"
#include "roles/added_disks.h"

namespace evac {
namespace {

enum class Role : uint8_t { storage, controller, etcd, gateway };

constexpr std::array kModelNames = {"none", "ssd", "hdd", "nearline"};
constexpr uint32_t kMaximumDefaultShardCount = 4;
constexpr uint64_t kMaximumExtentSize = 4 * kGiB;
constexpr uint64_t kMaximumQueueDepth = 1024;

std::string add_to_port(const std::string& address, uint32_t increment) {
  HostPort parsed = *parse_address(address);
  parsed.port += increment;
  return format_address(parsed);
}

std::vector<std::string> read_addresses(ConfigTable& table, std::string_view key) {
  std::vector<std::string> addresses;
  table.require_key(key);
  table.read_list(key, addresses, parse_address_text);
  return addresses;
}

void require_certificates(ConfigTable& table, const RoleConfig& common, std::string_view role,
                          std::string_view reason) {
  if (!common.certificates.empty() || common.is_network_trusted) return;
  table.reject_key("certificates",
                   fmt::format("{}, so it needs TLS: run `evac certificates issue {} {} "
                               "--directory DIR` and set certificates = \"DIR/{}\", or set "
                               "trusted_network = true to admit every peer without TLS",
                               reason, role, common.name, common.name));
}

std::string read_listen_address(ConfigTable& table, const RoleConfig& common,
                                std::string_view role) {
  std::string address;
  table.read_required("listen", address, parse_address_text);
  if (!is_loopback_address(address)) {
    require_certificates(table, common, role, address + " is not a loopback address");
  }
  return address;
}

DiskOverrides read_disk_overrides(ConfigTable& table, std::string_view kind_key,
                                  std::string_view depth_key) {
  DiskOverrides overrides;
  table.read_optional(kind_key, overrides.kind, make_enumeration_parser<DiskKind>({"hdd", "ssd"}));
  table.read_optional(depth_key, overrides.queue_depth, make_integer_parser(1, kMaximumQueueDepth));
  return overrides;
}

std::vector<DiskSpecification> read_disks(ConfigTable& table,
                                          const std::filesystem::path& data_directory) {
  std::vector<DiskSpecification> disks;
  std::set<std::string> paths;
  for (ConfigTable& disk_table : table.read_tables("disks")) {
    DiskSpecification& disk = disks.emplace_back();
    disk_table.read_required("path", disk.path, parse_text);
    disk_table.read_optional("size", disk.size_bytes, parse_disk_size);
    disk_table.read_optional("firmware", disk.firmware, parse_text);
    disk.overrides = read_disk_overrides(disk_table, "kind", "queue_depth");
    disk.path = (data_directory / disk.path).lexically_normal();
    if (!paths.insert(disk.path).second) {
      disk_table.reject_key("path", fmt::format("{} is listed twice", disk.path));
    }
  }
  return disks;
}

void append_flash_devices(ConfigTable& table, const std::filesystem::path& data_directory,
                          std::vector<DiskSpecification>& disks) {
  for (ConfigTable& flash_table : table.read_tables("flash")) {
    DiskSpecification device{.is_log_device = true};
    flash_table.read_required("path", device.path, parse_text);
    flash_table.read_optional("size", device.size_bytes, parse_disk_size);
    device.path = (data_directory / device.path).lexically_normal();
    if (contains_disk_path(disks, device.path)) {
      flash_table.reject_key("path", fmt::format("{} is listed twice", device.path));
    }
    disks.push_back(std::move(device));
  }
}

void check_shard_ports(ConfigTable& table, std::string_view key, const std::string& address,
                       uint32_t shard_count) {
  const auto parsed = parse_address(address);
  if (parsed && parsed->port + shard_count - 1 > UINT16_MAX) {
    table.reject_key(key, fmt::format("threads={} needs ports above 65535", shard_count));
  }
}

Duration read_revocation_timeout(ConfigTable& table) {
  Duration timeout = kDefaultRevocationTimeout;
  table.read_optional("revocation_timeout", timeout, parse_duration);
  if (timeout < 5s || timeout > 24h) {
    table.reject_key("revocation_timeout",
                     fmt::format("{} is not between 5s and 24h", format_exact_duration(timeout)));
  }
  return timeout;
}

StorageConfig read_storage_config(ConfigTable& table, const RoleConfig& common) {
  StorageConfig config;
  ShardOptions& shard = config.first_shard;
  shard.server = common.name;
  table.read_required("rack", shard.rack, parse_text);
  shard.listen_address = read_listen_address(table, common, "storage");
  shard.advertised_address = shard.listen_address;
  table.read_optional("advertise", shard.advertised_address, parse_address_text);
  if (shard.advertised_address.starts_with("0.0.0.0:") ||
      shard.advertised_address.starts_with("[::]:")) {
    table.reject_key("advertise", fmt::format("other machines cannot connect to {}; set it to an "
                                              "address of this machine",
                                              shard.advertised_address));
  }
  shard.controllers = read_addresses(table, "controllers");
  config.data_directory = common.data_directory;
  shard.disks = read_disks(table, common.data_directory);
  shard.shard_count = get_default_shard_count(shard.disks.empty() ? SIZE_MAX : shard.disks.size());
  append_flash_devices(table, common.data_directory, shard.disks);
  table.read_optional("threads", shard.shard_count, make_integer_parser(1, kMaximumThreadCount));
  check_shard_ports(table, "listen", shard.listen_address, shard.shard_count);
  check_shard_ports(table, "advertise", shard.advertised_address, shard.shard_count);
  table.read_optional("simulated_disk_model", config.simulation_model, parse_disk_model);
  table.read_optional("prewrite", config.prewrite, parse_boolean);
  table.read_optional("compact_disks", config.has_compact_disks, parse_boolean);
  if (config.has_compact_disks && !config.simulation_model) {
    table.reject_key("compact_disks",
                     "only simulated disks can be compact; set simulated_disk_model");
  }
  config.disk_overrides = read_disk_overrides(table, "disk_kind", "disk_queue_depth");
  table.read_optional("read_cache_size", config.read_cache_bytes, parse_size);
  table.read_optional("encrypt_disks", shard.encrypts_new_disks, parse_boolean);
  config.revocation_timeout = read_revocation_timeout(table);
  return config;
}

WebOptions read_web_options(ConfigTable& table, const RoleConfig& common,
                            const ControllerOptions& controller) {
  WebOptions options{.controller_name = controller.name,
                     .controller_address = controller.listen_address};
  table.read_optional("http_listen", options.listen_address, parse_address_text);
  table.read_list("http_host_names", options.host_names, parse_text);
  if (!options.listen_address.empty() && !is_loopback_address(options.listen_address)) {
    require_certificates(table, common, "controller",
                         options.listen_address + " is not a loopback address");
  }
  return options;
}

ControllerConfig read_controller_config(ConfigTable& table, const RoleConfig& common) {
  ControllerConfig config;
  ControllerOptions& options = config.options;
  options.name = common.name;
  options.listen_address = read_listen_address(table, common, "controller");
  config.data_directory = common.data_directory;
  config.web = read_web_options(table, common, options);
  config.etcd_addresses = read_addresses(table, "etcd");
  if (!common.certificates.empty()) {
    config.etcd_certificates = common.certificates / kEtcdCredentialsName;
  }
  table.read_path("etcd_certificates", config.etcd_certificates);
  uint64_t extent_size = options.extent_blocks * kBlockSize;
  table.read_optional("extent_size", extent_size, parse_extent_size);
  options.extent_blocks = extent_size / kBlockSize;
  if (auto settings_table = table.read_table("initial_settings")) {
    Settings& settings = options.initial_settings;
    settings_table->read_optional("rebalancing", settings.is_rebalancing_enabled, parse_boolean);
    settings_table->read_optional("latency_ratio", settings.latency_ratio, parse_latency_ratio);
    settings_table->read_optional("grace_period", settings.grace_period, parse_duration);
    settings_table->read_optional("scrub_period", settings.scrub_period, parse_duration);
  }
  return config;
}

EtcdMemberOptions read_etcd_config(ConfigTable& table, const RoleConfig& common) {
  EtcdMemberOptions options{.name = common.name, .data_directory = common.data_directory};
  table.require_key("data_directory");
  table.read_optional("listen_client", options.listen_client_address, parse_address_text);
  table.read_optional("listen_peer", options.listen_peer_address, parse_address_text);
  table.read_optional("etcd_binary", options.etcd_binary, parse_text);
  std::set<std::string> names;
  for (ConfigTable& member_table : table.read_tables("members")) {
    EtcdMemberAddresses& member = options.members.emplace_back();
    member_table.read_required("name", member.name, parse_text);
    member_table.read_required("client", member.client_address, parse_address_text);
    member_table.read_required("peer", member.peer_address, parse_address_text);
    if (!names.insert(member.name).second) {
      member_table.reject_key("name", fmt::format("'{}' is listed twice", member.name));
    }
  }
  if (!is_valid_etcd_member_count(options.members.size())) {
    table.reject_key("members", fmt::format("expected 3 or 5 [[members]] tables, found {}",
                                            options.members.size()));
  } else if (!names.contains(options.name)) {
    table.reject_key("name", fmt::format("'{}' is not one of the members {}", options.name,
                                         fmt::join(names, ", ")));
  }
  require_certificates(table, common, "etcd", "etcd admits every user, also on loopback");
  if (!common.certificates.empty()) options.tls = get_credential_files(common.certificates);
  return options;
}

GatewayOptions read_gateway_config(ConfigTable& table, const RoleConfig& common) {
  GatewayOptions options;
  options.listen_address = read_listen_address(table, common, "gateway");
  options.client.controllers = read_addresses(table, "controllers");
  table.read_optional("threads", options.thread_count, make_integer_parser(1, kMaximumThreadCount));
  table.read_optional("io_timeout", options.client.io_timeout, parse_positive_duration);
  table.read_optional("negotiation_timeout", options.negotiation_timeout, parse_positive_duration);
  return options;
}

}  // namespace

DeviceOptions StorageConfig::get_device_options(const DiskSpecification& disk) const {
  if (disk.is_log_device) {
    return {disk.path, disk.size_bytes,
            simulation_model ? std::optional(DiskModel::ssd) : std::nullopt, prewrite,
            has_compact_disks};
  }
  DiskOverrides overrides = disk.overrides;
  if (!overrides.kind) overrides.kind = disk_overrides.kind;
  if (!overrides.queue_depth) overrides.queue_depth = disk_overrides.queue_depth;
  const std::optional<DiskModel> model =
      simulation_model && overrides.kind == DiskKind::ssd ? DiskModel::ssd : simulation_model;
  return {disk.path, disk.size_bytes, model, prewrite, has_compact_disks, overrides};
}

ShardOptions StorageConfig::get_shard_options(uint32_t shard_index) const {
  ShardOptions options = first_shard;
  options.shard_index = shard_index;
  options.listen_address = add_to_port(options.listen_address, shard_index);
  options.advertised_address = add_to_port(options.advertised_address, shard_index);
  return options;
}

Result<RoleConfig> load_role_config(const std::filesystem::path& path) {
  ConfigTable table = EVAC_TRY(ConfigTable::load_file(path));
  Role role{};
  table.read_required("role", role,
                      make_enumeration_parser<Role>({"storage", "controller", "etcd", "gateway"}));
  EVAC_TRY(table.get_status());

  RoleConfig config;
  table.read_required("name", config.name, parse_text);
  table.read_optional("log_format", config.log_format,
                      make_enumeration_parser<LogFormat>({"text", "json"}));
  table.read_optional(
      "log_level", config.log_level,
      make_enumeration_parser<LogLevel>({"debug", "info", "warning", "error", "off"}));
  // systemd sets the variable, and makes the directory of the file read-only.
  if (const char* directory = ::secure_getenv("STATE_DIRECTORY");
      directory != nullptr && (role == Role::controller || role == Role::gateway)) {
    config.data_directory = directory;
  }
  table.read_optional("data_directory", config.data_directory, parse_text);
  config.data_directory = (table.get_directory() / config.data_directory).lexically_normal();
  table.read_path("certificates", config.certificates);
  table.read_optional("trusted_network", config.is_network_trusted, parse_boolean);
  if (config.is_network_trusted && !config.certificates.empty()) {
    table.reject_key("trusted_network", "turns TLS off, which contradicts 'certificates'");
  }
  switch (role) {
    case Role::storage:
      config.role = read_storage_config(table, config);
      break;
    case Role::controller:
      config.role = read_controller_config(table, config);
      break;
    case Role::etcd:
      config.role = read_etcd_config(table, config);
      break;
    case Role::gateway:
      config.role = GatewayConfig{read_gateway_config(table, config), config.data_directory,
                                  read_revocation_timeout(table)};
      break;
  }
  EVAC_TRY(table.finish());
  return config;
}

Result<std::optional<TlsContext>> load_role_credentials(const RoleConfig& config) {
  static_assert(kServerRoles.size() == std::variant_size_v<decltype(config.role)>);
  std::optional<TlsContext> tls = EVAC_TRY(load_credentials(config.certificates));
  if (!tls) return tls;
  const PeerIdentity identity = tls->get_identity();
  const std::string_view role = kServerRoles[config.role.index()];
  if (identity.role == role && (role != kStorageRole || identity.name == config.name)) return tls;
  return make_error(ErrorCode::invalid_argument,
                    "certificates={} has role={} name={}, but this process needs those of `evac "
                    "certificates issue {} {}`",
                    config.certificates.string(), identity.role, identity.name, role, config.name);
}

uint32_t get_default_shard_count(size_t disk_count) {
  cpu_set_t cores{};
  const size_t core_count = ::sched_getaffinity(0, sizeof cores, &cores) == 0
                                ? CPU_COUNT(&cores)
                                : kMaximumDefaultShardCount;
  return std::clamp<size_t>(std::min(disk_count, core_count), 1, kMaximumDefaultShardCount);
}

Result<DiskModel> parse_disk_model(std::string_view text) {
  return make_enumeration_parser<DiskModel>({kModelNames.begin(), kModelNames.end()})(text);
}

std::string_view get_model_name(DiskModel model) { return kModelNames[std::to_underlying(model)]; }

Result<uint64_t> parse_extent_size(std::string_view text) {
  const uint64_t size = EVAC_TRY(parse_size(text));
  if (std::has_single_bit(size) && size >= kBlockSize && size <= kMaximumExtentSize) return size;
  return make_error(ErrorCode::invalid_argument,
                    "extent size '{}' is not a power of two from 64KiB to {}", text,
                    format_exact_size(kMaximumExtentSize));
}

Result<uint64_t> parse_disk_size(std::string_view text) {
  const uint64_t size = EVAC_TRY(parse_size(text));
  if (size >= kMinimumDiskSize) return size;
  return make_error(ErrorCode::invalid_argument, "disk size '{}' is below the minimum of {}", text,
                    format_exact_size(kMinimumDiskSize));
}

Result<double> parse_latency_ratio(std::string_view text) { return parse_number(text, 1.01, 1e6); }

}  // namespace evac
