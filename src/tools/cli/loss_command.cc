#include "map/volume_layout.h"
#include "protocol/loss_messages.h"
#include "protocol/recovery_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct LossOptions {
  std::string name;
  std::optional<uint64_t> id;
  bool is_dry_run = false;
};

void print_ranges(const Invocation& invocation, const std::vector<ByteRange>& ranges) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"OFFSET", "LENGTH"}};
  for (const auto& [offset, length] : ranges) {
    document.push_back({{"offset", offset}, {"length", length}});
    rows.push_back({fmt::to_string(offset), fmt::to_string(length)});
  }
  print_result(invocation, document,
               ranges.empty() ? "No data is lost. A disk counts as lost only once it is `failed`."
                              : format_table(rows));
}

/// The name of a volume in the trash counts only if no other volume has it, or with --id.
Result<VolumeRecord> select_volume(ClusterSession& session,
                                   const ListVolumesRequest::Response& listing,
                                   const LossOptions& options) {
  Result<VolumeRecord> live = find_volume(listing, options.name);
  if (live && (!options.id || options.id == std::to_underlying(live->id))) return live;
  Result<VolumeRecord> trashed = fetch_trashed_volume(session, options.name, options.id);
  return !trashed && trashed.error().code == ErrorCode::not_found && !live ? live : trashed;
}

Result<void> accept_loss(Invocation& invocation, ClusterSession& session,
                         const LossOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord volume = EVAC_TRY(select_volume(session, listing, options));
  const auto lost = EVAC_TRY(session.call_controller(ListLostExtentsRequest{volume.id}));
  std::vector<uint32_t> indices = lost.extent_indices;
  std::ranges::copy(lost.unconfirmed_indices, std::back_inserter(indices));
  // The list must outlast a failure that leaves only some of the extents accepted.
  print_ranges(invocation,
               VolumeLayout(listing.cluster, volume).list_byte_ranges(indices, volume.size_bytes));
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return make_error(ErrorCode::io_error,
                      "cannot write the ranges to standard output, so no loss was accepted");
  }
  if (options.is_dry_run || indices.empty()) return {};

  EVAC_TRY(session.call_controller(
      AcceptLossRequest{volume.id, lost.extent_indices, make_reference(volume)},
      kVolumeChangeTimeout));
  if (!lost.unconfirmed_indices.empty()) {
    EVAC_TRY(session.call_controller(
        ReconcileMapRequest{.allows_incomplete = true, .accepted_volumes = {volume.id}},
        kVolumeChangeTimeout));
  }
  print_diagnostic("These ranges of volume '{}' now hold zeros or older data. Restore them.\n",
                   volume.name);
  return {};
}

}  // namespace

void register_loss_command(Command volume_group) {
  const auto options = std::make_shared<LossOptions>();
  volume_group
      .add_command(
          "accept-loss",
          "List the byte ranges whose disks are all lost, and make them writable again",
          {"evac volume accept-loss scans --dry-run", "evac volume accept-loss scans --json"},
          make_cluster_action(accept_loss, options))
      .add_option({"NAME", "", "Name of the volume", Presence::required}, options->name, parse_text)
      .add_option(make_volume_id_option(), options->id, make_integer_parser(1, UINT64_MAX))
      .add_flag("--dry-run", "Only list the ranges", options->is_dry_run);
}

}  // namespace evac
