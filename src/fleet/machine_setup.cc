#include "fleet/machine_setup.h"

#include <pwd.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "config/config_table.h"
#include "config/numeric_hosts.h"
#include "config/text_file.h"
#include "roles/added_disks.h"
#include "roles/role_config.h"
#include "runtime/signal.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr const char* kServiceUser = "evacstore";
/// What Debian's installer writes into /etc/hosts for the name of a machine.
constexpr std::string_view kOwnNameAddress = "127.0.1.1";
constexpr std::string_view kEndMarker =
    "# `evac setup` rewrites the lines above this one, and keeps those below it.\n";

Result<void> check_local_host(const Bundle& bundle) {
  const AddressList list = EVAC_TRY(resolve_address(format_address({bundle.host, 1}), 0));
  if (bundle.host != kOwnNameAddress && list_numeric_hosts(list).front() == kOwnNameAddress) {
    return make_error(ErrorCode::invalid_argument,
                      "{} resolves to {}, which other machines cannot reach; correct /etc/hosts",
                      bundle.host, kOwnNameAddress);
  }
  for (const addrinfo* entry = list.get(); entry != nullptr; entry = entry->ai_next) {
    sockaddr_storage address{};
    std::memcpy(&address, entry->ai_addr, entry->ai_addrlen);
    // The port has the same offset in IPv4 and IPv6.
    reinterpret_cast<sockaddr_in*>(&address)->sin_port = 0;
    const FileDescriptor socket(::socket(entry->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), entry->ai_addrlen) == 0)
      return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the bundle is that of {} at {}, which is not an address of this machine",
                    bundle.machine_name, bundle.host);
}

Result<void> write_files(const fs::path& directory, const std::map<fs::path, std::string>& files) {
  for (const auto& [path, content] : files) {
    EVAC_TRY(create_private_directory((directory / path).parent_path()));
    if (read_text_file(directory / path, kMaximumBundleSize).value_or("") == content) continue;
    EVAC_TRY(write_text_file(directory / path, content));
  }
  return {};
}

/// Gives `path` and everything below it to the user of the systemd units.
Result<void> transfer_ownership(const fs::path& path) {
  const passwd* user = ::getpwnam(kServiceUser);  // NOLINT(concurrency-mt-unsafe): one thread.
  if (user == nullptr) {
    return make_error(ErrorCode::not_found, "the user {} does not exist; install the package",
                      kServiceUser);
  }
  std::error_code ignored_error;
  std::vector<fs::path> paths(fs::recursive_directory_iterator(path, ignored_error), {});
  paths.push_back(path);
  for (const fs::path& owned : paths) {
    if (::lchown(owned.c_str(), user->pw_uid, user->pw_gid) == 0) continue;
    return make_system_error(ErrorCode::io_error, "cannot change the owner of " + owned.string(),
                             errno);
  }
  return {};
}

}  // namespace

MachineSetup::MachineSetup(Bundle bundle, fs::path root)
    : bundle_(std::move(bundle)),
      root_(std::move(root)),
      configuration_directory_(root_ / "etc/evacstore") {}

fs::path MachineSetup::get_configuration_path(std::string_view role) const {
  return configuration_directory_ / fmt::format("{}.toml", role);
}

fs::path MachineSetup::get_data_directory(std::string_view role) const {
  return root_ / "var/lib/evacstore" / role;
}

Result<MachineSetup::Files> MachineSetup::make_files(const std::string& role) const {
  const fs::path path = get_configuration_path(role);
  const Result<std::string> installed = read_text_file(path, kMaximumBundleSize);
  if (!installed && installed.error().code != ErrorCode::not_found) {
    return std::unexpected(installed.error());
  }
  if (installed && !installed->contains(kEndMarker)) {
    return make_error(ErrorCode::conflict,
                      "{} was not written by `evac setup`, which leaves it unchanged",
                      path.string());
  }
  Files files;
  for (const auto& [name, content] : bundle_.roles.at(role).credentials) {
    files[fs::path(role) / name] = content;
  }
  files[path.filename()] = fmt::format(
      "{}data_directory = {}\n{}", bundle_.roles.at(role).configuration,
      quote_toml(get_data_directory(role).string()),
      installed ? std::string_view(*installed).substr(installed->find(kEndMarker)) : kEndMarker);
  return files;
}

Result<void> MachineSetup::check_bundle() const {
  EVAC_TRY(check_local_host(bundle_));
  std::error_code ignored_error;
  std::string trial_directory = fs::temp_directory_path(ignored_error) / "evac-setup-XXXXXX";
  if (::mkdtemp(trial_directory.data()) == nullptr) {
    return make_system_error(ErrorCode::io_error, "cannot create " + trial_directory, errno);
  }
  const ScopeExit remove_trial([&] { fs::remove_all(trial_directory, ignored_error); });
  for (const auto& [role, contents] : bundle_.roles) {
    const fs::path path = get_configuration_path(role);
    EVAC_TRY(write_files(trial_directory, EVAC_TRY(make_files(role))));
    const RoleConfig config = EVAC_TRY(load_role_config(trial_directory / path.filename()));
    EVAC_TRY(load_role_credentials(config));
    if (const auto installed = load_role_config(path);
        installed && installed->name != config.name) {
      return make_error(ErrorCode::conflict, "{} has name={}, but the bundle has name={}",
                        path.string(), installed->name, config.name);
    }
  }
  return {};
}

Result<bool> MachineSetup::needs_disks() const {
  return bundle_.roles.contains(kStorageRole) &&
         EVAC_TRY(list_added_disks(get_data_directory(kStorageRole))).empty();
}

Result<std::vector<std::string>> MachineSetup::list_changed_roles() const {
  const auto is_installed = [&](const auto& file) {
    return read_text_file(configuration_directory_ / file.first, kMaximumBundleSize).value_or("") ==
           file.second;
  };
  std::vector<std::string> roles;
  for (const auto& [role, contents] : bundle_.roles) {
    if (!std::ranges::all_of(EVAC_TRY(make_files(role)), is_installed)) roles.push_back(role);
  }
  return roles;
}

std::vector<std::string> MachineSetup::list_obsolete_roles() const {
  std::vector<std::string> roles;
  for (const char* role : kServerRoles) {
    if (!bundle_.roles.contains(role) &&
        read_text_file(get_configuration_path(role), kMaximumBundleSize)
            .value_or("")
            .contains(kEndMarker)) {
      roles.emplace_back(role);
    }
  }
  return roles;
}

Result<void> MachineSetup::install_files(const std::vector<DiscoveredDevice>& devices) const {
  const bool has_service_user = root_ == "/";
  for (const auto& [role, contents] : bundle_.roles) {
    EVAC_TRY(write_files(configuration_directory_, EVAC_TRY(make_files(role))));
    if (!has_service_user) continue;
    EVAC_TRY(transfer_ownership(configuration_directory_ / role));
    EVAC_TRY(transfer_ownership(get_configuration_path(role)));
  }
  std::vector<DiskSpecification> disks;
  for (const DiscoveredDevice& device : devices) {
    if (device.is_blank())
      disks.push_back({.path = device.path, .is_log_device = device.is_log_device});
  }
  if (disks.empty()) return {};
  EVAC_TRY(record_first_disks(get_data_directory(kStorageRole), disks));
  return has_service_user ? transfer_ownership(get_data_directory(kStorageRole)) : Result<void>();
}

}  // namespace evac
