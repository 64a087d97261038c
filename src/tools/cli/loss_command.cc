#include "protocol/loss_messages.h"
#include "protocol/recovery_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct LossOptions {
  std::string name;
  bool is_dry_run = false;
};

struct ByteRange {
  uint64_t start = 0;
  uint64_t end = 0;
};

std::vector<ByteRange> merge_extents(std::vector<uint32_t> indices, uint64_t extent_size,
                                     uint64_t volume_size) {
  std::ranges::sort(indices);
  std::vector<ByteRange> ranges;
  for (const uint32_t index : indices) {
    const uint64_t start = index * extent_size;
    if (start >= volume_size) break;
    if (ranges.empty() || ranges.back().end != start) ranges.push_back({start});
    ranges.back().end = std::min(start + extent_size, volume_size);
  }
  return ranges;
}

void print_ranges(const Invocation& invocation, const std::vector<ByteRange>& ranges) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"OFFSET", "LENGTH"}};
  for (const auto& [start, end] : ranges) {
    document.push_back({{"offset", start}, {"length", end - start}});
    rows.push_back({fmt::to_string(start), fmt::to_string(end - start)});
  }
  print_result(invocation, document,
               ranges.empty() ? "No extent is lost. A disk counts as lost only once it is `failed`."
                              : format_table(rows));
}

Result<void> accept_loss(Invocation& invocation, ClusterSession& session,
                         const LossOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord volume = EVAC_TRY(find_volume(listing, options.name));
  const auto lost = EVAC_TRY(session.call_controller(ListLostExtentsRequest{volume.id}));
  std::vector<uint32_t> indices = lost.extent_indices;
  std::ranges::copy(lost.unconfirmed_indices, std::back_inserter(indices));
  // The list must outlast a failure that leaves only some of the extents accepted.
  print_ranges(invocation,
               merge_extents(indices, listing.cluster.get_extent_size(), volume.size_bytes));
  std::fflush(stdout);
  if (options.is_dry_run || indices.empty()) return {};

  EVAC_TRY(session.call_controller(AcceptLossRequest{volume.id, lost.extent_indices},
                                   kVolumeChangeTimeout));
  if (!lost.unconfirmed_indices.empty()) {
    EVAC_TRY(session.call_controller(
        ReconcileMapRequest{.allows_incomplete = true, .accepted_volumes = {volume.name}},
        kVolumeChangeTimeout));
  }
  fmt::print(stderr, "These ranges of volume '{}' now hold zeros or older data. Restore them.\n",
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
      .add_flag("--dry-run", "Only list the ranges", options->is_dry_run);
}

}  // namespace evac
