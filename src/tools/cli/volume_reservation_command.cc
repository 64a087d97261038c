#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct ReservationOptions {
  bool is_reserved = false;
  std::string name;
  bool allows_thin = false;
};

Result<void> set_reservation(Invocation& invocation, ClusterSession& session,
                             const ReservationOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord listed = EVAC_TRY(find_volume(listing, options.name));
  const ReserveVolumeRequest request{listed.id, options.is_reserved, make_reference(listed),
                                     options.allows_thin};
  const VolumeRecord volume = EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
  print_result(invocation, convert_to_json(volume),
               options.is_reserved ? fmt::format("Reserved {} for volume {}",
                                                 format_size(volume.size_bytes), volume.name)
                                   : fmt::format("Volume {} is now thin", volume.name));
  return {};
}

}  // namespace

void register_reservation_commands(Command volume_group) {
  const auto add_command = [&](const std::string& verb, const std::string& description,
                               bool is_reserved) {
    const auto options = std::make_shared<ReservationOptions>(is_reserved);
    Command command =
        volume_group.add_command(verb, description, {fmt::format("evac volume {} scans", verb)},
                                 make_cluster_action(set_reservation, options));
    command.add_option({"NAME", "", "Name of the volume", Presence::required}, options->name,
                       parse_text);
    if (!is_reserved) return;
    command.add_flag("--allow-thin", "Accept that overwrites need free space after a snapshot",
                     options->allows_thin);
  };
  add_command("reserve", "Hold space for a whole volume, which no other volume can take", true);
  add_command("unreserve", "Release the space that a volume has reserved and not written", false);
}

}  // namespace evac
