#include <map>

#include "config/text_file.h"
#include "fleet/etcd_placement.h"
#include "fleet/fleet_preparation.h"
#include "roles/role_config.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr uint64_t kMaximumBasePort = UINT16_MAX - 2 * kMaximumThreadCount;

struct PrepareOptions {
  std::string inventory_path;
  std::string directory;
  FleetOptions fleet;
};

Result<std::vector<Machine>> load_inventory(const std::string& path) {
  auto machines = parse_inventory(EVAC_TRY(read_text_file(path, kMaximumInventorySize)));
  if (!machines) return make_error(machines.error().code, "{}: {}", path, machines.error().message);
  return machines;
}

void print_etcd_warning(std::span<const Machine> machines) {
  if (const auto warning = check_etcd_racks(machines)) print_diagnostic("Warning: {}\n", *warning);
}

Result<void> show_inventory(Invocation& invocation, const PrepareOptions& options) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ADDRESS", "RACK", "ROLES"}};
  const std::vector<Machine> machines = EVAC_TRY(load_inventory(options.inventory_path));
  print_etcd_warning(machines);
  for (const auto& [name, host, rack, roles] : machines) {
    document.push_back({{"name", name}, {"address", host}, {"rack", rack}, {"roles", roles}});
    rows.push_back({name, host, rack, fmt::to_string(fmt::join(roles, " "))});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> prepare_bundles(Invocation& invocation, const PrepareOptions& options) {
  std::vector<Machine> machines = EVAC_TRY(load_inventory(options.inventory_path));
  const std::filesystem::path directory = options.directory;
  const size_t issued_count = EVAC_TRY(prepare_fleet(directory, machines, options.fleet));
  print_etcd_warning(machines);
  const std::vector<std::string> etcd_members = list_etcd_members(machines);
  const std::string bundle_directory = directory / kBundleDirectoryName;
  const std::string cluster_path = directory / kFirstOperatorName;
  print_result(invocation,
               {{"machine_count", machines.size()},
                {"issued_count", issued_count},
                {"etcd_members", etcd_members},
                {"bundle_directory", bundle_directory},
                {"cluster", cluster_path}},
               fmt::format("Issued {} credentials, and wrote {} bundles to {}\netcd members: {}\n"
                           "Run `evac setup` with "
                           "its bundle on each machine, then use `--cluster {}`",
                           issued_count, machines.size(), bundle_directory,
                           fmt::join(etcd_members, " "), cluster_path));
  return {};
}

}  // namespace

void register_fleet_commands(Command root) {
  const auto options = std::make_shared<PrepareOptions>();
  const OptionSpecification inventory{
      "INVENTORY", "", "CSV with the columns name, address, rack and roles", Presence::required};
  Command group = root.add_group("fleet", "Prepare the installation of many machines");
  group
      .add_command(
          "show", "Check an inventory and print its machines", {"evac fleet show inventory.csv"},
          [options](Invocation& invocation) { return show_inventory(invocation, *options); })
      .add_option(inventory, options->inventory_path, parse_text);
  group
      .add_command(
          "prepare", "Issue all credentials, and write a bundle for each machine",
          {"evac fleet prepare inventory.csv --directory pki"},
          [options](Invocation& invocation) { return prepare_bundles(invocation, *options); })
      .add_option(inventory, options->inventory_path, parse_text)
      .add_option({"--directory", "DIR", "Holds the authority and the bundles", Presence::required},
                  options->directory, parse_text)
      .add_option({"--extent-size", "SIZE", "Unit of placement; fixed afterwards (default: 1GiB)"},
                  options->fleet.extent_size, parse_extent_size)
      .add_option(
          {"--base-port", "PORT", "Use the ports from PORT on instead of the standard ones"},
          options->fleet.base_port, make_integer_parser(1024, kMaximumBasePort));
}

}  // namespace evac
