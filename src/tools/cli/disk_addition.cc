#include "tools/cli/disk_addition.h"

#include <map>

#include "net/network.h"
#include "protocol/storage_messages.h"
#include "tools/cli/disk_selection.h"
#include "tools/local_cluster/cluster_layout.h"

namespace evac {
namespace {

struct AddOptions {
  std::string server;
  std::string address;
  AddDiskRequest request;
  DiscoverDevicesRequest discovery;
  bool adds_discovered_devices = false;
};

Result<void> apply_local_defaults(const std::filesystem::path& directory, AddOptions& options) {
  const ClusterLayout layout = EVAC_TRY(ClusterLayout::load(directory));
  const LocalProcess server = EVAC_TRY(layout.find_process(options.server, "storage"));
  AddDiskRequest& request = options.request;
  if (request.size_bytes == 0 && request.is_log_device)
    request.size_bytes = layout.get_options().flash_size;
  if (request.size_bytes == 0) request.size_bytes = layout.get_options().disk_size;
  if (request.path.empty()) {
    request.path = server.get_data_directory() /
                   fmt::format("added-{:08x}.img", static_cast<uint32_t>(get_random()()));
  }
  request.path = std::filesystem::absolute(request.path).lexically_normal();
  return {};
}

/// The shards of a server have consecutive ports.
std::string get_first_shard_address(const DiskRecord& disk) {
  HostPort address = parse_address(disk.address).value_or(HostPort());
  address.port = static_cast<uint16_t>(address.port - disk.shard_index);
  return format_address(address);
}

/// Returns --address, or the shard of the server with the fewest working disks.
Result<std::string> select_shard(const Invocation& invocation, ClusterSession& session,
                                 const AddOptions& options) {
  if (!options.address.empty()) return options.address;
  std::map<std::string, size_t> disk_counts;
  if (ClusterLayout::exists(invocation.cluster_path)) {
    const ClusterLayout layout = EVAC_TRY(ClusterLayout::load(invocation.cluster_path));
    const LocalProcess server = EVAC_TRY(layout.find_process(options.server, "storage"));
    for (const std::string& address : server.addresses) disk_counts[address] = 0;
  }
  std::vector<DiskSummary> disks = EVAC_TRY(session.list_disks());
  std::erase_if(disks, [&](const auto& disk) { return disk.record.server != options.server; });
  // A failed disk keeps the address of the machine that has had the name before.
  const auto working =
      std::ranges::find_if(disks, [](const auto& disk) { return !disk.record.is_lost(); });
  for (const DiskSummary& disk : disks) {
    if (!disk.record.is_lost()) {
      ++disk_counts[disk.record.address];
    } else if (working == disks.end() ||
               get_first_shard_address(disk.record) == get_first_shard_address(working->record)) {
      disk_counts.try_emplace(disk.record.address);
    }
  }
  if (disk_counts.empty()) {
    return make_error(ErrorCode::not_found,
                      "the map records no disk of server '{}': check the name with `evac disk "
                      "list`, or pass --address for a server without disks",
                      options.server);
  }
  return std::ranges::min_element(disk_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

Result<std::string> add_path(const Invocation& invocation, ClusterSession& session,
                             const AddOptions& options, AddDiskRequest request) {
  request.server = options.server;
  const std::string address = EVAC_TRY(select_shard(invocation, session, options));
  const auto response = session.get_loop().run(session.call_shard(address, request));
  if (response) return fmt::format("{}", response->disk);
  return make_error(response.error().code, "cannot add {} to server {}: {}", request.path,
                    options.server, response.error().message);
}

Result<std::vector<DiscoveredDevice>> request_discovery(Invocation& invocation,
                                                        ClusterSession& session,
                                                        const AddOptions& options) {
  for (const std::string& path : options.discovery.paths) {
    if (path.starts_with('/')) continue;
    return invocation.make_usage_error(fmt::format(
        "--device must be an absolute path on server {}, not '{}'", options.server, path));
  }
  const std::string address = EVAC_TRY(select_shard(invocation, session, options));
  return EVAC_TRY(session.get_loop().run(session.call_shard(address, options.discovery))).devices;
}

Result<void> preview_devices(Invocation& invocation, ClusterSession& session,
                             const AddOptions& options) {
  const auto devices = EVAC_TRY(request_discovery(invocation, session, options));
  print_result(invocation, convert_to_json(devices), format_devices(devices));
  return {};
}

Result<void> add_discovered_devices(Invocation& invocation, ClusterSession& session,
                                    const AddOptions& options) {
  const auto devices = EVAC_TRY(request_discovery(invocation, session, options));
  print_diagnostic("{}\n", format_devices(devices));
  std::vector<std::string> ids;
  for (const DiscoveredDevice& device : devices) {
    if (!device.is_blank()) continue;
    ids.push_back(EVAC_TRY(add_path(invocation, session, options, {device.path})));
    print_diagnostic("Added {} as {}\n", device.path, ids.back());
  }
  if (ids.empty()) {
    return make_error(ErrorCode::not_found, "server {} has no blank device", options.server);
  }
  print_result(invocation, {{"ids", ids}}, fmt::to_string(fmt::join(ids, "\n")));
  return {};
}

Result<void> add_disk(Invocation& invocation, ClusterSession& session, AddOptions& options) {
  if (options.adds_discovered_devices
          ? !options.request.path.empty() || options.request.size_bytes > 0
          : !options.discovery.paths.empty()) {
    return invocation.make_usage_error("--discover takes --device, and excludes --path and --size");
  }
  if (options.adds_discovered_devices) return add_discovered_devices(invocation, session, options);
  if (ClusterLayout::exists(invocation.cluster_path)) {
    EVAC_TRY(apply_local_defaults(invocation.cluster_path, options));
  } else if (!options.request.path.starts_with('/')) {
    return invocation.make_usage_error(fmt::format(
        "--path must be an absolute path on server {}, not '{}'{}", options.server,
        options.request.path, options.request.is_log_device ? "" : "; or pass --discover"));
  }
  const std::string id = EVAC_TRY(add_path(invocation, session, options, options.request));
  print_result(invocation, {{"id", id}}, id);
  return {};
}

Command& add_server_options(Command& command, AddOptions& options) {
  return command
      .add_option({"--server", "NAME", "Name of the storage server", Presence::required},
                  options.server, parse_text)
      .add_option({"--address", "HOST:PORT", "Address of a server that has no disk in the map"},
                  options.address, parse_address_text);
}

void add_path_options(Command& command, AddDiskRequest& request) {
  command
      .add_option({"--path", "PATH", "File or block device; optional on a local cluster"},
                  request.path, parse_text)
      .add_option({"--size", "SIZE", "Size of the file to create if PATH does not exist"},
                  request.size_bytes, parse_disk_size);
}

}  // namespace

Json convert_to_json(const std::vector<DiscoveredDevice>& devices) {
  const auto to_nullable = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  Json document = Json::array();
  for (const DiscoveredDevice& device : devices) {
    document.push_back({{"path", device.path},
                        {"size_bytes", device.size_bytes},
                        {"model", to_nullable(device.model)},
                        {"serial", to_nullable(device.label.serial)},
                        {"slot", to_nullable(device.label.slot)},
                        {"is_blank", device.is_blank()},
                        {"is_flash", device.is_log_device},
                        {"refusal", to_nullable(device.refusal)}});
  }
  return document;
}

std::string format_devices(const std::vector<DiscoveredDevice>& devices) {
  std::vector<TableRow> rows = {{"PATH", "SIZE", "MODEL", "SERIAL", "SLOT", "ACTION"}};
  for (const DiscoveredDevice& device : devices) {
    const char* action = device.is_log_device ? "format as flash" : "format";
    rows.push_back({device.path, format_size(device.size_bytes), describe_property(device.model),
                    describe_property(device.label.serial),
                    device.label.slot.empty() ? "-" : device.label.slot,
                    device.is_blank() ? action : "leave: " + device.refusal});
  }
  return format_table(rows);
}

void register_addition_commands(Command disk_group) {
  const auto options = std::make_shared<AddOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::vector<std::string>& examples, auto function) {
    Command command =
        disk_group.add_command(name, description, examples, make_cluster_action(function, options));
    return add_server_options(command, *options)
        .add_list({"--device", "PATH", "Discover only among these block devices or files"},
                  options->discovery.paths);
  };
  add_command("discover", "Show which drives of a server `disk add --discover` would format",
              {"evac disk discover --server server-17"}, preview_devices);
  Command addition = add_command(
      "add", "Add an empty disk to a running server and print its id",
      {"evac disk add --server storage-0", "evac disk add --server server-17 --discover",
       "evac disk add --server server-17 --path /dev/disk/by-id/ata-ST4000_Z301"},
      add_disk);
  addition.add_flag("--discover", "Add every blank drive of the server",
                    options->adds_discovered_devices);
  add_path_options(addition, options->request);
}

void register_flash_addition_command(Command flash_group) {
  const auto options = std::make_shared<AddOptions>();
  options->request.is_log_device = true;
  Command command = flash_group.add_command(
      "add", "Add a blank flash device to a running server and print its id",
      {"evac flash add --server storage-0",
       "evac flash add --server server-17 --path /dev/disk/by-id/nvme-PM9A3_S64"},
      make_cluster_action(add_disk, options));
  add_path_options(add_server_options(command, *options), options->request);
}

}  // namespace evac
