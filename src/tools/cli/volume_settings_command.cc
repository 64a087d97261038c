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

Result<void> limit_volume(Invocation& invocation, ClusterSession& session,
                          const VolumeSettingsOptions& options) {
  if (!options.request.iops && !options.request.bytes_per_second) {
    return invocation.make_usage_error(
        "pass --iops or --bandwidth; `evac volume show` prints the present limits");
  }
  const VolumeRecord volume = EVAC_TRY(configure_volume(session, options));
  print_result(invocation, convert_to_json(volume),
               fmt::format("Limits of volume {}: {}", volume.name, describe_limits(volume)));
  return {};
}

/// A number without its unit would nearly stop the volume.
Result<uint64_t> parse_bandwidth(std::string_view text) {
  if (text.ends_with("/s")) text.remove_suffix(2);
  const uint64_t byte_count = EVAC_TRY(parse_size(text));
  if (byte_count == 0 || byte_count >= kBlockSize) return byte_count;
  return make_error(ErrorCode::invalid_argument,
                    "'{}' is below 64KiB a second; add a unit such as MiB", text);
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
  volume_group
      .add_command("limit", "Limit the requests and bytes a second of a volume",
                   {"evac volume limit scans --iops 500 --bandwidth 100MiB",
                    "evac volume limit scans --iops 0"},
                   make_cluster_action(limit_volume, options))
      .add_option(name, options->name, parse_text)
      .add_option({"--iops", "N", "Requests a second; 0 removes the limit"}, options->request.iops,
                  make_integer_parser(0, UINT32_MAX))
      .add_option({"--bandwidth", "SIZE", "Bytes a second, read and written; 0 removes the limit"},
                  options->request.bytes_per_second, parse_bandwidth);
}

}  // namespace evac
