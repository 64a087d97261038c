#include <fmt/format.h>

#include "map/volume_layout.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

Result<void> list_extents(Invocation& invocation, ClusterSession& session,
                          const std::string& name) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord volume = EVAC_TRY(find_volume(listing, name));
  // A growth that was refused or interrupted can have left further entries.
  const uint64_t extent_count =
      VolumeLayout(listing.cluster, volume).count_extents(volume.size_bytes);
  LookupExtentsRequest request{
      {volume.id, 0}, LookupExtentsRequest::kMaximumCount, listing.revision};
  Json document = Json::array();
  std::vector<TableRow> rows = {{"EXTENT", "DISKS", "MOVING TO"}};
  while (request.first.index < extent_count) {
    const auto lookup = EVAC_TRY(session.call_controller(request));
    // A lookup ends before an unconfirmed extent.
    if (lookup.entries.empty()) {
      document.push_back({{"disks", Json::array()}, {"moving", false}, {"unconfirmed", true}});
      rows.push_back({fmt::to_string(request.first.index++), "unconfirmed", ""});
    }
    for (const ExtentEntry& entry : lookup.entries) {
      if (request.first.index == extent_count) break;
      document.push_back({{"disks", format_disks(entry.current)}, {"moving", entry.is_moving()}});
      if (entry.next) document.back()["next_disks"] = format_disks(*entry.next);
      rows.push_back({fmt::to_string(request.first.index++),
                      fmt::format("{}", fmt::join(entry.current, " ")),
                      entry.next ? fmt::format("{}", fmt::join(*entry.next, " ")) : ""});
    }
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_volume_extents_command(Command group) {
  const auto name = std::make_shared<std::string>();
  group
      .add_command("extents", "List the disks of each extent", {"evac volume extents scans --json"},
                   make_cluster_action(list_extents, name))
      .add_option({"NAME", "", "Name of the volume", Presence::required}, *name, parse_text);
}

}  // namespace evac
