#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <thread>

#include "config/text_file.h"
#include "disk/health/device_discovery.h"
#include "fleet/machine_setup.h"
#include "roles/role_config.h"
#include "tools/cli/commands.h"
#include "tools/cli/disk_addition.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

/// A process that cannot listen or read its files exits sooner, and systemd restarts it after 1 s.
constexpr Duration kStartupTime = 700ms;

struct SetupOptions {
  std::string bundle_path;
  std::vector<std::string> devices;
  std::string flash_path;
  std::string root = "/";
  bool is_confirmed = false;
  bool restarts_units = false;
};

/// Its output goes to stderr.
Result<void> run_systemctl(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "systemctl");
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t child = 0;
  const int error_number =
      ::posix_spawnp(&child, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(ErrorCode::unavailable, "cannot execute systemctl", error_number);
  }
  if (int status = 0; ::waitpid(child, &status, 0) == child && status == 0) return {};
  return make_error(ErrorCode::unavailable, "`{}` failed; see `journalctl -u 'evacstore@*'`",
                    fmt::join(arguments, " "));
}

std::string get_unit_name(std::string_view role) { return fmt::format("evacstore@{}", role); }

/// Returns the roles that still run with their former files.
Result<std::vector<std::string>> start_units(const Bundle& bundle,
                                             const std::vector<std::string>& changed_roles,
                                             bool restarts_units) {
  std::vector<std::string> outdated_roles;
  for (const auto& [role, contents] : bundle.roles) {
    const std::string unit = get_unit_name(role);
    if (!restarts_units && std::ranges::count(changed_roles, role) > 0 &&
        run_systemctl({"is-active", "--quiet", unit})) {
      outdated_roles.push_back(role);
    }
    EVAC_TRY(run_systemctl({"enable", "--quiet", unit}));
    EVAC_TRY(run_systemctl({restarts_units ? "restart" : "start", unit}));
    std::this_thread::sleep_for(kStartupTime);
    EVAC_TRY(run_systemctl({"is-active", "--quiet", unit}));
  }
  return outdated_roles;
}

/// Appends the device of --flash to `devices`, and removes its other names from them.
Result<void> add_flash_device(const SetupOptions& options, std::vector<DiscoveredDevice>& devices) {
  DiscoveredDevice flash =
      EVAC_TRY(discover_devices({fs::absolute(options.flash_path).lexically_normal()})).front();
  if (!flash.is_blank()) {
    return make_error(ErrorCode::conflict, "--flash {} is not blank: {}", options.flash_path,
                      flash.refusal);
  }
  std::erase_if(devices, [&](const DiscoveredDevice& device) {
    std::error_code ignored_error;
    // Named devices with one serial number can be partitions of one drive.
    return device.path == flash.path || fs::equivalent(device.path, flash.path, ignored_error) ||
           (options.devices.empty() && device.is_blank() && !flash.label.serial.empty() &&
            device.label.serial == flash.label.serial);
  });
  flash.is_log_device = true;
  devices.push_back(std::move(flash));
  return {};
}

Result<std::vector<DiscoveredDevice>> select_devices(const MachineSetup& setup,
                                                     const SetupOptions& options) {
  if (!EVAC_TRY(setup.needs_disks())) {
    if (!options.devices.empty()) {
      print_diagnostic(
          "Warning: --device is ignored; `evac disk add` adds disks to a server that is set up\n");
    }
    if (!options.flash_path.empty()) {
      print_diagnostic(
          "Warning: --flash is ignored; `evac flash add` adds one to a server that is set up\n");
    }
    return {};
  }
  std::vector<std::string> paths = options.devices;
  for (std::string& path : paths) path = fs::absolute(path).lexically_normal();
  std::vector<DiscoveredDevice> devices = EVAC_TRY(discover_devices(paths));
  if (!options.flash_path.empty()) EVAC_TRY(add_flash_device(options, devices));
  if (std::ranges::none_of(
          devices, [](const auto& device) { return device.is_blank() && !device.is_log_device; })) {
    print_diagnostic(
        "Warning: no drive is blank, so the server gets only the disks that the map records "
        "for it\n");
  }
  return devices;
}

Result<void> set_up_machine(Invocation& invocation, const SetupOptions& options) {
  const auto bundle =
      parse_bundle(EVAC_TRY(read_text_file(options.bundle_path, kMaximumBundleSize)));
  if (!bundle) {
    return make_error(bundle.error().code, "{}: {}", options.bundle_path, bundle.error().message);
  }
  const fs::path root = fs::absolute(options.root).lexically_normal();
  if (root != "/" && options.devices.empty() && bundle->roles.contains(kStorageRole) &&
      EVAC_TRY(MachineSetup(*bundle, root).needs_disks())) {
    return invocation.make_usage_error(
        "--root needs --device, because it may prepare another machine");
  }
  const MachineSetup setup(*bundle, root);
  EVAC_TRY(setup.check_bundle());
  const std::vector<DiscoveredDevice> devices = EVAC_TRY(select_devices(setup, options));
  std::vector<std::string> changed_roles = EVAC_TRY(setup.list_changed_roles());
  if (std::ranges::any_of(devices, &DiscoveredDevice::is_blank) &&
      std::ranges::count(changed_roles, kStorageRole) == 0) {
    changed_roles.emplace_back(kStorageRole);
  }
  std::vector<std::string> lines;
  if (!devices.empty()) lines.push_back(format_devices(devices));
  for (const auto& [role, contents] : bundle->roles) {
    lines.push_back(
        fmt::format("{}: {}", setup.get_configuration_path(role).string(),
                    std::ranges::count(changed_roles, role) > 0 ? "write" : "unchanged"));
  }
  std::vector<std::string> outdated_roles;
  // The user of the units must be able to enter the parents of their private directories.
  ::umask(S_IWGRP | S_IWOTH);
  if (options.is_confirmed) EVAC_TRY(setup.install_files(devices));
  if (options.is_confirmed && root == "/") {
    outdated_roles = EVAC_TRY(start_units(*bundle, changed_roles, options.restarts_units));
  }
  lines.push_back(options.is_confirmed
                      ? fmt::format("{} is set up", bundle->machine_name)
                      : "Nothing was changed; repeat the command with --yes to do the above");
  if (!outdated_roles.empty()) {
    lines.push_back(
        fmt::format("Still running with the former files: {}. After `evac maintenance "
                    "start`, repeat the command with --restart",
                    fmt::join(outdated_roles, ", ")));
  }
  for (const std::string& role : setup.list_obsolete_roles()) {
    lines.push_back(fmt::format(
        "The inventory no longer has this {}: run `systemctl disable --now {}` and delete {}", role,
        get_unit_name(role), setup.get_configuration_path(role).string()));
  }
  print_result(invocation,
               {{"name", bundle->machine_name},
                {"is_applied", options.is_confirmed},
                {"devices", convert_to_json(devices)},
                {"changed_roles", changed_roles},
                {"outdated_roles", outdated_roles},
                {"obsolete_roles", setup.list_obsolete_roles()}},
               fmt::to_string(fmt::join(lines, "\n")));
  return {};
}

}  // namespace

void register_setup_command(Command root) {
  const auto options = std::make_shared<SetupOptions>();
  root.add_command(
          "setup", "Configure this machine from its bundle, format its blank drives and start it",
          {"evac setup server-17.json", "evac setup server-17.json --yes"},
          [options](Invocation& invocation) { return set_up_machine(invocation, *options); })
      .add_option(
          {"BUNDLE", "", "A file of `evac fleet prepare`, or /dev/stdin", Presence::required},
          options->bundle_path, parse_text)
      .add_flag("--yes", "Make the changes instead of showing them", options->is_confirmed)
      .add_list({"--device", "PATH", "Use only these block devices or files, if they are blank"},
                options->devices)
      .add_option({"--flash", "PATH", "Use this blank device or file for the write log"},
                  options->flash_path, parse_text)
      .add_flag("--restart", "Also restart the processes that are running", options->restarts_units)
      .add_option({"--root", "DIR", "Write etc/ and var/ below DIR, and start nothing"},
                  options->root, parse_text);
}

}  // namespace evac
