#include "tools/local_cluster/cluster_layout.h"

#include "config/config_table.h"
#include "config/credentials.h"
#include "config/text_file.h"
#include "config/units.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr std::string_view kOptionsFileName = "cluster.toml";
constexpr std::string_view kCertificateDirectoryName = "certificates";
constexpr const char* kHost = "127.0.0.1";
constexpr uint32_t kLayoutVersion = 1;
constexpr uint32_t kControllerCount = 3;
constexpr uint32_t kFirmwareBatchCount = 5;

// Offsets from the base port. Gaps are left for further listeners of each role.
constexpr uint32_t kEtcdPortOffset = 0;
constexpr uint32_t kControllerPortOffset = 10;
constexpr uint32_t kHttpPortOffset = 15;
constexpr uint32_t kGatewayPortOffset = 20;
constexpr uint32_t kStoragePortOffset = 100;
constexpr uint32_t kPortRangeSize = 500;
/// A cluster of at most this many servers stays within kPortRangeSize.
constexpr uint32_t kBoundedServerCount = 60;

uint32_t get_server_port_offset(const ClusterOptions& options, uint32_t server_index) {
  return kStoragePortOffset + server_index * (options.thread_count + 1);
}

Result<void> check_port_range(const ClusterOptions& options) {
  const uint32_t port_count = get_server_port_offset(options, options.server_count);
  if (options.server_count <= kBoundedServerCount && port_count > kPortRangeSize) {
    return make_error(ErrorCode::invalid_argument,
                      "--servers {} with --threads {} needs {} ports, above the limit of {}",
                      options.server_count, options.thread_count, port_count, kPortRangeSize);
  }
  if (options.base_port + port_count - 1 > UINT16_MAX) {
    return make_error(ErrorCode::invalid_argument,
                      "--base-port {} is too high: the cluster needs {} ports below 65536",
                      options.base_port, port_count);
  }
  return {};
}

Result<void> write_if_missing(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored_error;
  if (std::filesystem::exists(path, ignored_error)) return {};
  return write_text_file(path, text);
}

}  // namespace

ClusterLayout::ClusterLayout(std::filesystem::path directory, const ClusterOptions& options)
    : directory_(std::move(directory)), options_(options) {
  for (uint32_t index = 0; index < options.etcd_member_count; ++index) {
    add_process("etcd", index, kEtcdPortOffset + 2 * index, 2);
  }
  for (uint32_t index = 0; index < kControllerCount; ++index) {
    add_process("controller", index, kControllerPortOffset + index, 1);
    LocalProcess& controller = processes_.back();
    controller.http_address =
        fmt::format("{}:{}", kHost, options.base_port + kHttpPortOffset + index);
    controller.url =
        fmt::format("{}://{}/", options.uses_tls ? "https" : "http", controller.http_address);
  }
  for (uint32_t index = 0; index < options.server_count; ++index) {
    add_process("storage", index, get_server_port_offset(options, index), options.thread_count);
  }
  for (uint32_t index = 0; index < options.gateway_count; ++index) {
    add_process("gateway", index, kGatewayPortOffset + index, 1);
  }
}

void ClusterLayout::add_process(const std::string& role, uint32_t index, uint32_t port_offset,
                                uint32_t port_count) {
  const std::string name = fmt::format("{}-{}", role, index);
  LocalProcess process{name, role, index, directory_ / name};
  for (uint32_t offset = port_offset; offset < port_offset + port_count; ++offset) {
    process.addresses.push_back(fmt::format("{}:{}", kHost, options_.base_port + offset));
  }
  processes_.push_back(std::move(process));
}

Result<ClusterLayout> ClusterLayout::plan(const std::filesystem::path& directory,
                                          ClusterOptions options) {
  EVAC_TRY(resolve_cluster_options(options));
  EVAC_TRY(check_port_range(options));
  // The map records disk paths, so every spelling of the directory must give the same ones.
  std::error_code error;
  auto canonical_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(directory), error);
  if (error) return make_system_error(ErrorCode::io_error, directory.string(), error.value());
  return ClusterLayout(std::move(canonical_path), options);
}

bool ClusterLayout::exists(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  return std::filesystem::exists(directory / kOptionsFileName, ignored_error);
}

Result<ClusterLayout> ClusterLayout::load(const std::filesystem::path& directory) {
  Result<ConfigTable> table = ConfigTable::load_file(directory / kOptionsFileName);
  if (!table && !exists(directory)) {
    return make_error(ErrorCode::not_found,
                      "{} is not a local cluster directory, which `evac cluster up` creates: {}",
                      directory.string(), table.error().message);
  }
  if (!table) return std::unexpected(table.error());
  uint32_t version = 0;
  table->read_required("layout_version", version, make_integer_parser(1, kLayoutVersion));
  EVAC_TRY(table->get_status());
  ClusterOptions options;
  for (const ClusterOptionField& field : get_cluster_option_fields()) {
    std::string text;
    table->read_optional(field.key, text, parse_text);
    if (text.empty()) continue;
    const Result<void> parsed = field.parse(text, options);
    if (!parsed) table->reject_key(field.key, parsed.error().message);
  }
  EVAC_TRY(table->finish());
  return plan(directory, options);
}

Result<void> ClusterLayout::write_missing_files() const {
  // Written first, so that the next `cluster up` completes an interrupted creation.
  EVAC_TRY(write_if_missing(directory_ / kOptionsFileName, format_options()));
  EVAC_TRY(issue_missing_credentials());
  EVAC_TRY(
      write_if_missing(directory_ / kClientConfigName, format_client_config(make_client_config())));
  for (const LocalProcess& process : processes_) {
    EVAC_TRY(create_private_directory(process.directory));
    EVAC_TRY(write_if_missing(process.get_config_path(), format_process_config(process)));
  }
  return {};
}

Result<LocalProcess> ClusterLayout::find_process(std::string_view name,
                                                 std::string_view role) const {
  for (const LocalProcess& process : processes_) {
    if (process.name == name && (role.empty() || process.role == role)) return process;
  }
  return make_error(ErrorCode::not_found,
                    "the cluster has no {}{}process '{}'; see `evac cluster ps`", role,
                    role.empty() ? "" : " ", name);
}

std::filesystem::path ClusterLayout::get_certificate_directory() const {
  return directory_ / kCertificateDirectoryName;
}

Result<void> ClusterLayout::issue_missing_credentials() const {
  std::vector<CertificateRequest> requests;
  if (options_.uses_tls) requests.push_back({{kOperatorRole, kOperatorRole}});
  for (const LocalProcess& process : processes_) {
    if (!options_.uses_tls && process.role != kEtcdRole && process.role != kControllerRole) {
      continue;
    }
    requests.push_back({{process.role, process.name}});
    if (process.role != kStorageRole) requests.back().hosts = {kHost};
  }
  for (const CertificateRequest& request : requests) {
    Result<void> issued = issue_credentials(get_certificate_directory(), request);
    if (!issued && issued.error().code != ErrorCode::already_exists) return issued;
  }
  return {};
}

ClientConfig ClusterLayout::make_client_config() const {
  ClientConfig config{get_addresses("controller"), get_addresses("gateway")};
  if (options_.uses_tls) {
    config.certificates = std::filesystem::path(kCertificateDirectoryName) / kOperatorRole;
  }
  return config;
}

std::vector<std::filesystem::path> ClusterLayout::get_disk_paths(const LocalProcess& server) const {
  std::vector<std::filesystem::path> paths;
  paths.reserve(options_.disks_per_server);
  for (uint32_t slot = 0; slot < options_.disks_per_server; ++slot) {
    paths.push_back(server.get_data_directory() / fmt::format("slot-{}.img", slot));
  }
  return paths;
}

std::vector<std::string> ClusterLayout::get_addresses(std::string_view role) const {
  std::vector<std::string> addresses;
  for (const LocalProcess& process : processes_) {
    if (process.role == role) addresses.push_back(process.addresses.front());
  }
  return addresses;
}

std::string ClusterLayout::format_options() const {
  std::string text = fmt::format(
      "# The options with which `evac cluster up` created this cluster. Do not edit.\n"
      "layout_version = {}\n",
      kLayoutVersion);
  for (const ClusterOptionField& field : get_cluster_option_fields()) {
    text += fmt::format("{} = {}\n", field.key, quote_toml(field.format(options_)));
  }
  return text;
}

std::string ClusterLayout::format_process_config(const LocalProcess& process) const {
  std::string text = fmt::format("role = {}\nname = {}\ndata_directory = {}\n",
                                 quote_toml(process.role), quote_toml(process.name),
                                 quote_toml(process.get_data_directory().filename().string()));
  const auto credentials = std::filesystem::path("..") / kCertificateDirectoryName / process.name;
  if (options_.uses_tls || process.role == kEtcdRole) {
    text += fmt::format("certificates = {}\n", quote_toml(credentials.string()));
  } else if (process.role == kControllerRole) {
    text += fmt::format("etcd_certificates = {}\n",
                        quote_toml((credentials / kEtcdCredentialsName).string()));
  }
  if (process.role == "etcd") return text + format_etcd_keys();
  text += fmt::format("listen = {}\n", quote_toml(process.addresses.front()));
  if (process.role == "controller") {
    text += fmt::format("http_listen = {}\n", quote_toml(process.http_address));
    return text +
           fmt::format("etcd = {}\nextent_size = {}\n\n[initial_settings]\ngrace_period = {}\n",
                       quote_toml(get_addresses("etcd")),
                       quote_toml(format_exact_size(options_.extent_size)),
                       quote_toml(format_exact_duration(options_.grace_period)));
  }
  text += fmt::format("controllers = {}\n", quote_toml(get_addresses("controller")));
  return process.role == "storage" ? text + format_storage_keys(process) : text;
}

std::string ClusterLayout::format_storage_keys(const LocalProcess& process) const {
  std::string text =
      fmt::format("rack = \"rack-{}\"\nthreads = {}\nsimulated_disk_model = {}\nprewrite = {}\n",
                  process.index % options_.rack_count, options_.thread_count,
                  quote_toml(get_model_name(options_.disk_model)), options_.prewrite);
  if (options_.has_compact_disks) text += "compact_disks = true\n";
  if (options_.has_plaintext_disks) text += "encrypt_disks = false\n";
  uint32_t disk_index = process.index * options_.disks_per_server;
  for (const std::filesystem::path& path : get_disk_paths(process)) {
    text += fmt::format("\n[[disks]]\npath = {}\nsize = {}\nfirmware = \"FW{:02}\"\n",
                        quote_toml(path.filename().string()),
                        quote_toml(format_exact_size(options_.disk_size)),
                        1 + disk_index++ % kFirmwareBatchCount);
  }
  for (uint32_t slot = 0; slot < options_.ssd_disks_per_server; ++slot) {
    text += fmt::format(
        "\n[[disks]]\npath = \"ssd-{}.img\"\nsize = {}\nkind = \"ssd\"\nfirmware = \"SSD{:02}\"\n",
        slot, quote_toml(format_exact_size(options_.disk_size)),
        1 + (process.index * options_.ssd_disks_per_server + slot) % kFirmwareBatchCount);
  }
  if (options_.flash_size > 0) {
    text += fmt::format("\n[[flash]]\npath = \"flash.img\"\nsize = {}\n",
                        quote_toml(format_exact_size(options_.flash_size)));
  }
  return text;
}

std::string ClusterLayout::format_etcd_keys() const {
  std::string text;
  for (const LocalProcess& member : processes_) {
    if (member.role != "etcd") continue;
    text +=
        fmt::format("\n[[members]]\nname = {}\nclient = {}\npeer = {}\n", quote_toml(member.name),
                    quote_toml(member.addresses.front()), quote_toml(member.addresses.back()));
  }
  return text;
}

}  // namespace evac
