#include <map>

#include "config/fleet/fleet_preparation.h"
#include "config/roles/role_config.h"
#include "config/text_file.h"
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
  std::set<std::string> etcd_racks;
  for (const Machine& machine : *machines) {
    if (machine.has_role(kEtcdRole) && !machine.rack.empty() &&
        !etcd_racks.insert(machine.rack).second) {
      print_diagnostic("Warning: the rack '{}' has two etcd members, so its outage stops the map\n",
                       machine.rack);
    }
  }
  return machines;
}

Result<void> show_inventory(Invocation& invocation, const PrepareOptions& options) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ADDRESS", "RACK", "ROLES"}};
  for (const auto& [name, host, rack, roles] : EVAC_TRY(load_inventory(options.inventory_path))) {
    document.push_back({{"name", name}, {"address", host}, {"rack", rack}, {"roles", roles}});
    rows.push_back({name, host, rack, fmt::to_string(fmt::join(roles, " "))});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> prepare_bundles(Invocation& invocation, const PrepareOptions& options) {
  const std::vector<Machine> machines = EVAC_TRY(load_inventory(options.inventory_path));
  const std::filesystem::path directory = options.directory;
  const size_t issued_count = EVAC_TRY(prepare_fleet(directory, machines, options.fleet));
  const std::string bundle_directory = directory / kBundleDirectoryName;
  const std::string cluster_path = directory / kFirstOperatorName;
  print_result(
      invocation,
      {{"machine_count", machines.size()},
       {"issued_count", issued_count},
       {"bundle_directory", bundle_directory},
       {"cluster", cluster_path}},
      fmt::format("Issued {} credentials, and wrote {} bundles to {}\nRun `evac setup` with "
                  "its bundle on each machine, then use `--cluster {}`",
                  issued_count, machines.size(), bundle_directory, cluster_path));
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
