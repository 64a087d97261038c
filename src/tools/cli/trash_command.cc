#include <fmt/format.h>

#include "protocol/trash_messages.h"
#include "protocol/volume_deletion.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct TrashOptions {
  std::string name;
  std::string new_name;
  std::optional<uint64_t> id;
  bool is_forced = false;
  bool is_purge = false;
};

Result<void> delete_volume(Invocation& invocation, ClusterSession& session,
                           const TrashOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{options.name}));
  const VolumeRecord volume = EVAC_TRY(find_volume(listing, options.name));
  EVAC_TRY(session.get_loop().run(
      request_deletion(session.get_controllers(), volume,
                       {options.is_forced, options.is_purge, kVolumeChangeTimeout})));
  print_result(
      invocation, convert_to_json(volume),
      options.is_purge
          ? fmt::format("Deleted volume {} and its data", volume.name)
          : fmt::format("Deleted volume {0}; `evac volume restore {0}` returns it within {1} days",
                        volume.name, kTrashRetention / 24h));
  return {};
}

Result<void> restore_volume(Invocation& invocation, ClusterSession& session,
                            const TrashOptions& options) {
  VolumeRecord volume = EVAC_TRY(fetch_trashed_volume(session, options.name, options.id));
  const VolumeReference reference = make_reference(volume);
  if (!options.new_name.empty()) volume.name = options.new_name;
  const auto response =
      session.call_controller(RestoreVolumeRequest{volume.id, volume.name, reference});
  if (!response && response.error().code == ErrorCode::already_exists) {
    return make_error(ErrorCode::already_exists, "{}; choose another name with --as",
                      response.error().message);
  }
  EVAC_TRY(response);
  print_result(invocation, convert_to_json(volume), fmt::format("Restored volume {}", volume.name));
  return {};
}

Result<void> purge_volume(Invocation& invocation, ClusterSession& session,
                          const TrashOptions& options) {
  const VolumeRecord volume = EVAC_TRY(fetch_trashed_volume(session, options.name, options.id));
  EVAC_TRY(session.call_controller(PurgeVolumeRequest{volume.id, make_reference(volume)},
                                   kVolumeChangeTimeout));
  print_result(invocation, convert_to_json(volume), fmt::format("Purged volume {}", volume.name));
  return {};
}

Result<void> rename_volume(Invocation& invocation, ClusterSession& session,
                           const TrashOptions& options) {
  VolumeRecord volume = EVAC_TRY(fetch_volume(session, options.name));
  EVAC_TRY(session.call_controller(
      RenameVolumeRequest{volume.id, options.name, options.new_name, make_reference(volume)}));
  volume.name = options.new_name;
  print_result(invocation, convert_to_json(volume),
               fmt::format("Renamed volume {} to {}", options.name, volume.name));
  return {};
}

Result<void> list_trash(Invocation& invocation, ClusterSession& session) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ID", "SIZE", "USED", "PURGED IN"}};
  const auto volumes = EVAC_TRY(session.call_controller(ListTrashRequest{}));
  const VolumeUsageTable usage = fetch_usage(session);
  for (const VolumeRecord& volume : volumes) {
    document.emplace_back(convert_to_json(volume, usage))["remaining_seconds"] =
        volume.trash_time_left / 1s;
    rows.push_back({volume.name, fmt::to_string(std::to_underlying(volume.id)),
                    format_size(volume.size_bytes), format_used_size(volume, usage),
                    format_exact_duration(volume.trash_time_left)});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_trash_commands(Command volume_group) {
  const auto options = std::make_shared<TrashOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& example, auto function) {
    return volume_group
        .add_command(name, description, {example}, make_cluster_action(function, options))
        .add_option({"NAME", "", "Name of the volume", Presence::required}, options->name,
                    parse_text);
  };
  const OptionSpecification id = make_volume_id_option();

  add_command("rename", "Rename a volume that has no owner", "evac volume rename scans scans-2026",
              rename_volume)
      .add_option({"NEW_NAME", "", "Its new name", Presence::required}, options->new_name,
                  parse_text);
  add_command("delete", "Move a volume to the trash for seven days, and free its name",
              "evac volume delete scans", delete_volume)
      .add_flag("--force", "Delete it although it has an owner, which is fenced",
                options->is_forced)
      .add_flag("--purge", "Destroy its data and free its space at once", options->is_purge);
  volume_group.add_command("trash", "List the deleted volumes", {"evac volume trash"},
                           make_cluster_action(list_trash));
  add_command("restore", "Return a volume from the trash", "evac volume restore scans",
              restore_volume)
      .add_option(id, options->id, make_integer_parser(1, UINT64_MAX))
      .add_option({"--as", "NEW_NAME", "Restore it under another name"}, options->new_name,
                  parse_text);
  add_command("purge", "Destroy a volume in the trash, and free its space",
              "evac volume purge scans", purge_volume)
      .add_option(id, options->id, make_integer_parser(1, UINT64_MAX));
}

}  // namespace evac
