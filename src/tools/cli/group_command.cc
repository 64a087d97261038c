#include <fmt/format.h>

#include "protocol/client_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/snapshot_lookup.h"

namespace evac {
namespace {

/// Returns the names of each group's volumes.
Result<std::map<std::string, std::vector<std::string>>> fetch_groups(ClusterSession& session) {
  std::map<std::string, std::vector<std::string>> groups;
  for (const VolumeRecord& volume :
       EVAC_TRY(session.call_controller(ListVolumesRequest{})).volumes) {
    if (!volume.snapshots.group.empty()) groups[volume.snapshots.group].push_back(volume.name);
  }
  return groups;
}

Result<void> create_group(Invocation& invocation, ClusterSession& session,
                          const SetGroupRequest& request) {
  if (EVAC_TRY(fetch_groups(session)).contains(request.name)) {
    return make_error(ErrorCode::already_exists, "group '{}' already exists", request.name);
  }
  EVAC_TRY(session.call_controller(request));
  print_result(
      invocation, {{"name", request.name}, {"volumes", request.volumes}},
      fmt::format("Created group {} of {}", request.name, fmt::join(request.volumes, ", ")));
  return {};
}

Result<void> list_groups(Invocation& invocation, ClusterSession& session) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "VOLUMES"}};
  for (const auto& [name, volumes] : EVAC_TRY(fetch_groups(session))) {
    document.push_back({{"name", name}, {"volumes", volumes}});
    rows.push_back({name, fmt::to_string(fmt::join(volumes, " "))});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> delete_group(Invocation& invocation, ClusterSession& session,
                          const SetGroupRequest& request) {
  const std::vector<std::string> volumes = EVAC_TRY(fetch_groups(session))[request.name];
  if (volumes.empty()) {
    return make_error(ErrorCode::not_found, "group '{}' does not exist; see `evac group list`",
                      request.name);
  }
  EVAC_TRY(session.call_controller(SetGroupRequest{request.name}));
  print_result(invocation, {{"name", request.name}, {"volumes", volumes}},
               fmt::format("Deleted group {} and its policies; its volumes and snapshots stay",
                           request.name));
  return {};
}

}  // namespace

void register_group_commands(Command root) {
  const auto request = std::make_shared<SetGroupRequest>();
  Command group = root.add_group("group", "Combine volumes whose snapshots show one instant");
  const OptionSpecification name{"GROUP", "", "Name of the group", Presence::required};
  group
      .add_command("create", "Create a group of up to 16 volumes",
                   {"evac group create db db-data db-wal"},
                   make_cluster_action(create_group, request))
      .add_option(name, request->name, parse_text)
      .add_list({"VOLUME", "", "Volumes that are in no group", Presence::required},
                request->volumes);
  group.add_command("list", "List the groups", {"evac group list --json"},
                    make_cluster_action(list_groups));
  group
      .add_command("delete", "Delete a group, and keep its volumes and snapshots",
                   {"evac group delete db"}, make_cluster_action(delete_group, request))
      .add_option(name, request->name, parse_text);
}

}  // namespace evac
