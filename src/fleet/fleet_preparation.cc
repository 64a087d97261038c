#include "fleet/fleet_preparation.h"

#include <fmt/ranges.h>

#include "config/client_config.h"
#include "config/config_table.h"
#include "config/credentials.h"
#include "config/installed_revocations.h"
#include "config/text_file.h"
#include "config/units.h"
#include "fleet/bundle.h"
#include "fleet/etcd_placement.h"
#include "roles/role_config.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFixedSettingsName = ".fleet.toml";

struct Ports {
  uint16_t etcd_client = 2379;
  uint16_t etcd_peer = 2380;
  uint16_t controller = 7000;
  uint16_t http = 7080;
  uint16_t gateway = 10809;
  uint16_t storage = 7100;
};

Ports select_ports(uint64_t base_port) {
  if (base_port == 0) return {};
  const auto add_offset = [&](uint16_t offset) {
    return static_cast<uint16_t>(base_port + offset);
  };
  return {add_offset(0), add_offset(1), add_offset(2), add_offset(3), add_offset(4), add_offset(5)};
}

/// Writes the configuration files of the machines of one inventory.
class ConfigurationFormatter {
 public:
  ConfigurationFormatter(const std::vector<Machine>& machines, const FleetOptions& options)
      : ports_(select_ports(*options.base_port)), extent_size_(*options.extent_size) {
    for (const Machine& machine : machines) {
      const auto locate_port = [&](uint16_t port) { return format_address({machine.host, port}); };
      if (machine.has_role(kControllerRole))
        client_.controllers.push_back(locate_port(ports_.controller));
      if (machine.has_role(kGatewayRole)) client_.gateways.push_back(locate_port(ports_.gateway));
      if (!machine.has_role(kEtcdRole)) continue;
      etcd_addresses_.push_back(locate_port(ports_.etcd_client));
      etcd_members_ += fmt::format("  {{ name = {}, client = {}, peer = {} }},\n",
                                   quote_toml(get_process_name(machine, kEtcdRole)),
                                   quote_toml(etcd_addresses_.back()),
                                   quote_toml(locate_port(ports_.etcd_peer)));
    }
  }

  const ClientConfig& get_client_config() const { return client_; }

  std::string format_configuration(const Machine& machine, const std::string& role) const {
    const auto quote_address = [&](uint16_t port) {
      return quote_toml(format_address({machine.host, port}));
    };
    const std::string common =
        fmt::format("role = {0}\nname = {1}\ncertificates = {0}\n", quote_toml(role),
                    quote_toml(get_process_name(machine, role)));
    if (role == kEtcdRole) return fmt::format("{}members = [\n{}]\n", common, etcd_members_);
    if (role == kControllerRole) {
      return fmt::format("{}listen = {}\nhttp_listen = {}\netcd = {}\nextent_size = {}\n", common,
                         quote_address(ports_.controller), quote_address(ports_.http),
                         quote_toml(etcd_addresses_), quote_toml(format_exact_size(extent_size_)));
    }
    const bool is_storage = role == kStorageRole;
    return fmt::format("{}listen = {}\ncontrollers = {}\n{}", common,
                       quote_address(is_storage ? ports_.storage : ports_.gateway),
                       quote_toml(client_.controllers),
                       is_storage ? fmt::format("rack = {}\n", quote_toml(machine.rack)) : "");
  }

 private:
  Ports ports_;
  uint64_t extent_size_;
  ClientConfig client_{.certificates = "."};
  std::vector<std::string> etcd_addresses_;
  std::string etcd_members_;
};

/// Completes `machines` and `options`, and refuses a change that a running cluster cannot make.
Result<void> fix_settings(const fs::path& path, std::span<Machine> machines,
                          FleetOptions& options) {
  uint64_t extent_size =
      options.extent_size.value_or(ControllerOptions().extent_blocks * kBlockSize);
  uint64_t base_port = options.base_port.value_or(0);
  std::vector<std::string> fixed_members;
  if (Result<ConfigTable> table = ConfigTable::load_file(path)) {
    table->read_required("extent_size", extent_size, parse_extent_size);
    table->read_required("base_port", base_port, make_integer_parser(0, UINT16_MAX));
    table->read_list("etcd", fixed_members, parse_text);
    EVAC_TRY(table->finish());
  } else if (table.error().code != ErrorCode::not_found) {
    return std::unexpected(table.error());
  }
  assign_etcd_roles(machines, fixed_members);
  const std::vector<std::string> members = list_etcd_members(machines);
  const auto is_kept = [&](const std::string& member) {
    return std::ranges::count(members, member) > 0;
  };
  if (options.extent_size.value_or(extent_size) != extent_size ||
      options.base_port.value_or(base_port) != base_port ||
      !std::ranges::all_of(fixed_members, is_kept)) {
    return make_error(
        ErrorCode::conflict,
        "a cluster cannot change its etcd members ({}) except from three to five, and cannot "
        "change extent_size={} or its ports; if no machine has been set up yet, delete {}",
        fmt::join(fixed_members, " "), format_exact_size(extent_size), path.string());
  }
  options = {extent_size, base_port};
  return write_text_file(path, fmt::format("extent_size = {}\nbase_port = {}\netcd = {}\n",
                                           extent_size, base_port, quote_toml(members)));
}

/// Returns whether it has issued credentials.
Result<bool> ensure_credentials(const fs::path& certificate_directory,
                                const CertificateRequest& request) {
  const fs::path directory = certificate_directory / request.identity.name;
  if (std::error_code ignored_error; !fs::exists(directory, ignored_error)) {
    EVAC_TRY(issue_credentials(certificate_directory, request));
    return true;
  }
  const CertificateRequest issued =
      EVAC_TRY(read_certificate(get_credential_files(directory).certificate)).request;
  if (issued.identity.role != request.identity.role) {
    return make_error(ErrorCode::conflict, "{} has role={}, but the inventory needs role={}",
                      directory.string(), issued.identity.role, request.identity.role);
  }
  const auto is_listed = [&](const std::string& host) {
    return std::ranges::count(issued.hosts, host) > 0;
  };
  if (std::ranges::all_of(request.hosts, is_listed)) return false;
  EVAC_TRY(replace_credentials(certificate_directory, request));
  return true;
}

Result<void> update_client_configs(const fs::path& certificate_directory,
                                   const ClientConfig& config) {
  for (const std::string& name : EVAC_TRY(list_credential_names(certificate_directory))) {
    const fs::path path = certificate_directory / name / kClientConfigName;
    if (std::error_code ignored_error;
        name == kFirstOperatorName || fs::exists(path, ignored_error)) {
      EVAC_TRY(write_text_file(path, format_client_config(config)));
    }
  }
  return {};
}

/// `revocations` is a result of format_recorded_revocations.
Result<void> write_bundle(const fs::path& path, Bundle bundle, const std::string& revocations) {
  for (auto& [name, role] : bundle.roles) {
    if (revocations.empty()) break;
    role.credentials[std::string(kInstalledRevocationsName)] = revocations;
  }
  return write_text_file(path, format_bundle(bundle));
}

}  // namespace

Result<void> update_bundled_revocations(const fs::path& certificate_directory) {
  const std::string revocations = format_recorded_revocations(certificate_directory);
  std::error_code absence;
  const std::vector<fs::path> paths(
      fs::directory_iterator(certificate_directory / kBundleDirectoryName, absence), {});
  for (const fs::path& path : paths) {
    if (path.extension() != ".json") continue;
    Result<Bundle> bundle = parse_bundle(EVAC_TRY(read_text_file(path, kMaximumBundleSize)));
    if (!bundle) {
      return make_error(bundle.error().code, "path={}: {}", path.string(), bundle.error().message);
    }
    EVAC_TRY(write_bundle(path, std::move(*bundle), revocations));
  }
  return {};
}

Result<size_t> prepare_fleet(const fs::path& certificate_directory, std::vector<Machine>& machines,
                             FleetOptions options) {
  const fs::path bundle_directory = certificate_directory / kBundleDirectoryName;
  EVAC_TRY(create_private_directory(certificate_directory));
  EVAC_TRY(fix_settings(certificate_directory / kFixedSettingsName, machines, options));
  EVAC_TRY(create_private_directory(bundle_directory));
  const ConfigurationFormatter formatter(machines, options);
  const std::string revocations = format_recorded_revocations(certificate_directory);
  size_t issued_count = EVAC_TRY(ensure_credentials(
      certificate_directory, {{kOperatorRole, std::string(kFirstOperatorName)}}));
  std::error_code ignored_error;
  std::set<fs::path> outdated_bundles(fs::directory_iterator(bundle_directory, ignored_error), {});
  for (const Machine& machine : machines) {
    Bundle bundle{machine.name, machine.host};
    for (const std::string& role : machine.roles) {
      CertificateRequest request{{role, get_process_name(machine, role)}};
      if (role != kStorageRole) request.hosts = {machine.host};
      issued_count += EVAC_TRY(ensure_credentials(certificate_directory, request)) ? 1 : 0;
      BundledRole& bundled = bundle.roles[role] = {formatter.format_configuration(machine, role)};
      for (const auto& [path, is_optional] : list_credential_paths(role)) {
        const fs::path source = certificate_directory / request.identity.name / path;
        if (std::error_code error; is_optional && !fs::exists(source, error) && !error) continue;
        bundled.credentials[path] = EVAC_TRY(read_text_file(source, kMaximumBundleSize));
      }
    }
    const fs::path path = bundle_directory / (machine.name + ".json");
    EVAC_TRY(write_bundle(path, std::move(bundle), revocations));
    outdated_bundles.erase(path);
  }
  for (const fs::path& path : outdated_bundles) {
    if (path.extension() == ".json") fs::remove(path, ignored_error);
  }
  EVAC_TRY(update_client_configs(certificate_directory, formatter.get_client_config()));
  return issued_count;
}

}  // namespace evac
