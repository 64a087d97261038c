#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct VolumeSettingsOptions {
  std::string name;
  ConfigureVolumeRequest request;
};

Result<VolumeRecord> configure_volume(ClusterSession& session,
                                      const VolumeSettingsOptions& options) {
  const VolumeRecord listed = EVAC_TRY(fetch_volume(session, options.name));
  ConfigureVolumeRequest request = options.request;
  request.volume = listed.id;
  request.reference = make_reference(listed);
  request.settings_revision = listed.settings.revision;
  return session.call_controller(request, kVolumeChangeTimeout);
}

Result<void> set_volume_class(Invocation& invocation, ClusterSession& session,
                              const VolumeSettingsOptions& options) {
  const VolumeRecord volume = EVAC_TRY(configure_volume(session, options));
  print_result(
      invocation, convert_to_json(volume),
      fmt::format(
          "Volume {} has the class {}; `evac status` counts the extents that have yet to move",
          volume.name, describe_class(volume)));
  return {};
}

}  // namespace

void register_volume_settings_commands(Command volume_group) {
  const auto options = std::make_shared<VolumeSettingsOptions>();
  const OptionSpecification name{"NAME", "", "Name of the volume", Presence::required};
  volume_group
      .add_command("set-class", "Move a volume to another kind of disk, while it is in use",
                   {"evac volume set-class index ssd"},
                   make_cluster_action(set_volume_class, options))
      .add_option(name, options->name, parse_text)
      .add_option({"CLASS", "", "hdd or ssd", Presence::required}, options->request.disk_class,
                  parse_disk_kind);
}

}  // namespace evac
