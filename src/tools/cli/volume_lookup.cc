#include "tools/cli/volume_lookup.h"

#include "map/snapshots.h"
#include "protocol/trash_messages.h"

namespace evac {

Result<VolumeRecord> find_volume(const ListVolumesRequest::Response& listing,
                                 const std::string& name) {
  const auto volume = std::ranges::find(listing.volumes, name, &VolumeRecord::name);
  if (volume != listing.volumes.end()) return *volume;
  return make_error(ErrorCode::not_found, "volume '{}' does not exist; see `evac volume list`",
                    name);
}

Result<VolumeRecord> fetch_volume(ClusterSession& session, const std::string& name) {
  return find_volume(EVAC_TRY(session.call_controller(ListVolumesRequest{name})), name);
}

Result<VolumeRecord> fetch_trashed_volume(ClusterSession& session, const std::string& name,
                                          std::optional<uint64_t> id) {
  std::vector<VolumeRecord> volumes = EVAC_TRY(session.call_controller(ListTrashRequest{}));
  std::erase_if(volumes, [&](const VolumeRecord& volume) {
    return volume.name != name || (id && id != std::to_underlying(volume.id));
  });
  if (volumes.size() == 1) return volumes.front();
  if (volumes.empty()) {
    return make_error(ErrorCode::not_found,
                      "volume '{}' is not in the trash; see `evac volume trash`", name);
  }
  return make_error(
      ErrorCode::invalid_argument,
      "the trash has {} volumes named '{}'; choose one with --id from `evac volume trash`",
      volumes.size(), name);
}

VolumeUsageTable fetch_usage(ClusterSession& session) {
  const auto rows = session.call_controller(ListVolumeUsageRequest{}, 3s);
  if (!rows) {
    print_diagnostic("evac: warning: cannot measure the used space: {}\n", rows.error().message);
    return {};
  }
  VolumeUsageTable table;
  for (const auto& [id, usage] : *rows) table[id] = usage;
  return table;
}

Json convert_to_json(const VolumeRecord& volume) {
  const bool is_striped = volume.stripe_width > 1;
  return {
      {"name", volume.name},
      // Many JSON parsers round numbers above 2^53.
      {"id", fmt::to_string(std::to_underlying(volume.id))},
      {"size_bytes", volume.size_bytes},
      {"reserved_bytes", volume.reserved_bytes},
      {"shared", volume.is_shared},
      {"class", volume.settings.disk_class ? Json(describe_class(volume)) : Json()},
      {"iops_limit", volume.settings.limits.iops},
      {"bandwidth_limit_bytes", volume.settings.limits.bytes_per_second},
      {"stripe_width", is_striped ? volume.stripe_width : 1},
      {"stripe_unit_bytes", is_striped ? Json(volume.stripe_unit_blocks * kBlockSize) : Json()}};
}

Json convert_to_json(const VolumeRecord& volume, const VolumeUsageTable& usage) {
  Json document = convert_to_json(volume);
  const auto found = usage.find(volume.id);
  const bool is_known = found != usage.end();
  document["used_bytes"] = is_known ? Json(found->second.used_bytes) : Json();
  document["snapshot_count"] = count_ready_snapshots(volume);
  document["snapshot_bytes"] = is_known ? Json(found->second.snapshot_bytes) : Json();
  document["unreachable_extents"] =
      is_known ? Json(found->second.unreachable_extent_count) : Json();
  return document;
}

std::string format_used_size(const VolumeRecord& volume, const VolumeUsageTable& usage) {
  const auto found = usage.find(volume.id);
  if (found == usage.end()) return "unknown";
  const VolumeUsage& used = found->second;
  return (used.unreachable_extent_count > 0 ? "at least " : "") + format_size(used.used_bytes) +
         (used.snapshot_bytes > 0 ? " + " + format_size(used.snapshot_bytes) + " in snapshots"
                                  : "");
}

Result<DiskKind> parse_disk_kind(std::string_view text) {
  return make_enumeration_parser<DiskKind>({"hdd", "ssd"})(text);
}

std::string describe_class(const VolumeRecord& volume) {
  return std::string(volume.settings.disk_class ? get_kind_name(*volume.settings.disk_class)
                                                : "any");
}

std::string describe_limits(const VolumeRecord& volume) {
  const VolumeLimits& limits = volume.settings.limits;
  std::vector<std::string> parts;
  if (limits.iops > 0) parts.push_back(fmt::format("{} requests", limits.iops));
  if (limits.bytes_per_second > 0) parts.push_back(format_size(limits.bytes_per_second));
  return parts.empty() ? "none" : fmt::format("{} a second", fmt::join(parts, " and "));
}

std::string describe_stripes(const VolumeRecord& volume) {
  if (volume.stripe_width <= 1) return "none";
  return fmt::format("{} x {}", volume.stripe_width,
                     format_size(volume.stripe_unit_blocks * kBlockSize));
}

std::vector<std::string> format_disks(const ReplicaSet& disks) {
  std::vector<std::string> ids;
  for (const DiskId disk : disks) ids.push_back(fmt::format("{}", disk));
  return ids;
}

}  // namespace evac
