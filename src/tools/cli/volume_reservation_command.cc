#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

Result<void> set_reservation(Invocation& invocation, ClusterSession& session,
                             const std::string& name, bool is_reserved) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord listed = EVAC_TRY(find_volume(listing, name));
  const ReserveVolumeRequest request{listed.id, is_reserved, make_reference(listed)};
  const VolumeRecord volume = EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
  print_result(invocation, convert_to_json(volume),
               is_reserved ? fmt::format("Reserved {} for volume {}",
                                         format_size(volume.size_bytes), volume.name)
                           : fmt::format("Volume {} is now thin", volume.name));
  return {};
}

}  // namespace

void register_reservation_commands(Command volume_group) {
  const auto name = std::make_shared<std::string>();
  const auto add_command = [&](const std::string& verb, const std::string& description,
                               bool is_reserved) {
    volume_group
        .add_command(verb, description, {fmt::format("evac volume {} scans", verb)},
                     make_cluster_action([=](Invocation& invocation, ClusterSession& session) {
                       return set_reservation(invocation, session, *name, is_reserved);
                     }))
        .add_option({"NAME", "", "Name of the volume", Presence::required}, *name, parse_text);
  };
  add_command("reserve", "Hold space for a whole volume, which no other volume can take", true);
  add_command("unreserve", "Release the space that a volume has reserved and not written", false);
}

}  // namespace evac
