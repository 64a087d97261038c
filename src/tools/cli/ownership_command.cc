#include <fmt/format.h>

#include "protocol/ownership_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/snapshot_lookup.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

/// Covers a query of every extent, or the wait for unreachable servers.
constexpr Duration kRequestTimeout = 60s;

struct OwnershipOptions {
  std::string name;
  std::string owner;
};

std::string describe_connections(const ConnectionInfo& connection) {
  return fmt::format("{} from {}{}{}", connection.connection_count, connection.client,
                     connection.gateway.empty() ? "" : " through gateway " + connection.gateway,
                     connection.is_read_only ? ", read-only" : "");
}

Result<void> show_volume(Invocation& invocation, ClusterSession& session,
                         const OwnershipOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const ShowVolumeRequest request{EVAC_TRY(find_volume(listing, options.name)).id};
  const auto response = EVAC_TRY(session.call_controller(request, kRequestTimeout));
  const VolumeRecord& volume = response.volume;
  const uint64_t extent_size = listing.cluster.get_extent_blocks(volume) * kBlockSize;
  Json document = convert_to_json(volume);
  document.update({{"extent_size_bytes", extent_size},
                   {"used_bytes", response.used_bytes},
                   {"unreachable_extents", response.unreachable_extent_count},
                   {"snapshot_count", count_ready_snapshots(volume)},
                   {"snapshot_bytes", response.snapshot_bytes},
                   {"partial", volume.transfer.has_value()},
                   {"owner", convert_text_to_json(volume.owner)},
                   {"fenced_owners", volume.fences.owners},
                   {"connections", Json::array()}});
  std::string used = format_size(response.used_bytes);
  if (response.unreachable_extent_count > 0) {
    used += fmt::format(", without {} unreachable extents", response.unreachable_extent_count);
  }
  std::vector<TableRow> rows = {
      {"Name", volume.name},
      {"Size", format_size(volume.size_bytes)},
      {"Used", used},
      {"Snapshots", fmt::format("{}, which retain {}", count_ready_snapshots(volume),
                                format_size(response.snapshot_bytes))},
      {"Reserved", volume.reserved_bytes > 0 ? "yes" : "no"},
      {"Extent size", format_size(extent_size)},
      {"Class", describe_class(volume)},
      {"Limits", describe_limits(volume)},
      {"Stripes", describe_stripes(volume)},
      {"Shared", volume.is_shared ? "yes" : "no"},
      {"Owner", volume.has_owner() ? volume.owner : "none"}};
  if (!volume.snapshots.group.empty()) rows.push_back({"Group", volume.snapshots.group});
  if (volume.transfer) {
    rows.push_back({"Partial", fmt::format("until `{}` completes", volume.transfer->command)});
  }
  for (const std::string& owner : volume.fences.owners) rows.push_back({"Fenced", owner});
  for (const ConnectionInfo& connection : response.connections) {
    rows.push_back({"Connections", describe_connections(connection)});
    document["connections"].push_back({{"client", connection.client},
                                       {"gateway", convert_text_to_json(connection.gateway)},
                                       {"read_only", connection.is_read_only},
                                       {"count", connection.connection_count}});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> fence_volume(Invocation& invocation, ClusterSession& session,
                          const OwnershipOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord volume = EVAC_TRY(find_volume(listing, options.name));
  const auto response = EVAC_TRY(session.call_controller(
      FenceVolumeRequest{volume.id, listing.revision, volume.owner, make_reference(volume)},
      kRequestTimeout));
  if (!response.ends_all_sessions && !volume.has_owner() && !volume.is_shared) {
    return make_error(ErrorCode::unavailable,
                      "nothing was fenced: volume '{}' has no owner, and the controller runs "
                      "release 0.4; upgrade the controllers, and repeat the command",
                      volume.name);
  }
  if (!response.unreachable_servers.empty()) {
    return make_error(ErrorCode::unavailable,
                      "the fence of volume '{}' is recorded, but these unreachable servers can "
                      "still acknowledge writes: {}; repeat the command once they are back",
                      volume.name, fmt::join(response.unreachable_servers, ", "));
  }
  const std::string fenced = volume.has_owner() ? volume.owner : "all present connections";
  print_result(invocation, {{"name", volume.name}, {"owner", convert_text_to_json(volume.owner)}},
               fmt::format("Fenced {} from volume {}", fenced, volume.name));
  return {};
}

Result<void> unfence_volume(Invocation& invocation, ClusterSession& session,
                            const OwnershipOptions& options) {
  const VolumeRecord volume = EVAC_TRY(fetch_volume(session, options.name));
  if (std::ranges::count(volume.fences.owners, options.owner) == 0) {
    return make_error(ErrorCode::not_found,
                      "'{}' is not among the fenced owners of volume '{}': [{}]", options.owner,
                      volume.name, fmt::join(volume.fences.owners, ", "));
  }
  EVAC_TRY(session.call_controller(
      UnfenceVolumeRequest{volume.id, options.owner, make_reference(volume)}));
  print_result(
      invocation, {{"name", volume.name}, {"owner", options.owner}},
      fmt::format("{} can write volume {} again once it reconnects", options.owner, volume.name));
  return {};
}

}  // namespace

void register_ownership_commands(Command volume_group) {
  const auto options = std::make_shared<OwnershipOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& example, auto function) {
    return volume_group
        .add_command(name, description, {example}, make_cluster_action(function, options))
        .add_option({"NAME", "", "Name of the volume", Presence::required}, options->name,
                    parse_text);
  };
  add_command("show", "Show the used space, owner and connections of a volume",
              "evac volume show scans --json", show_volume);
  add_command("fence", "Evict the owner of a volume, and stop all present sessions from writing",
              "evac volume fence scans", fence_volume);
  add_command("unfence", "Let a fenced owner write again",
              "evac volume unfence scans radiology@10.0.0.7", unfence_volume)
      .add_option({"OWNER", "", "As `evac volume show` prints it", Presence::required},
                  options->owner, parse_text);
}

}  // namespace evac
