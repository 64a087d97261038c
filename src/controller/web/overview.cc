#include "controller/web/overview.h"

#include <cmath>

namespace evac {
namespace {

constexpr size_t kRecentEventCount = 100;
constexpr size_t kListedVolumeCount = 100;

double to_unix_seconds(WallTime time) { return to_seconds(time.time_since_epoch()); }

Json convert_to_json(const DrainEstimate& estimate) {
  const std::optional<double> seconds = estimate.get_remaining_seconds();
  return {{"total_extents", estimate.total_extents},
          {"remaining_extents", estimate.remaining_extents},
          {"remaining_seconds", seconds ? Json(std::ceil(*seconds)) : Json()}};
}

/// Newest first; only those of `disk`, if it is given.
Json list_recent_events(const ClusterSnapshot& snapshot, std::optional<DiskId> disk) {
  Json events = Json::array();
  for (auto event = snapshot.events.rbegin();
       event != snapshot.events.rend() && events.size() < kRecentEventCount; ++event) {
    if (!disk || event->disk == *disk) events.push_back(convert_to_json(*event));
  }
  return events;
}

Json list_disks(const ClusterSnapshot& snapshot) {
  Json disks = Json::array();
  for (const DiskSummary& disk : snapshot.disks) {
    const DiskRecord& record = disk.record;
    Json& row = disks.emplace_back(Json::object());
    row["id"] = fmt::format("{}", record.id);
    row["server"] = record.server;
    row["rack"] = record.rack;
    row["model"] = record.model;
    row["firmware"] = record.firmware;
    row["serial"] = record.serial;
    row["flagged"] = record.is_flagged();
    row["state"] = get_state_name(disk.state);
    row["risk"] = std::floor(disk.risk.risk * 1000) / 1000;
    if (disk.is_safe_to_pull())
      row["safe_to_pull"] = {{"serial", record.serial}, {"slot", record.slot}};
    const auto drain = snapshot.drains.find(record.id);
    if (drain != snapshot.drains.end()) row["drain"] = convert_to_json(drain->second);
  }
  return disks;
}

Json list_pullable_disks(const ClusterSnapshot& snapshot) {
  Json rows = Json::array();
  const auto add_row = [&](const DiskSummary& disk) {
    const std::string steps = describe_pull_steps(disk);
    if (steps.empty() || (disk.is_removed() && disk.successor != DiskId::none)) return;
    const DiskRecord& record = disk.record;
    rows.push_back({{"id", fmt::format("{}", record.id)},
                    {"rack", record.rack},
                    {"server", record.server},
                    {"slot", record.slot},
                    {"serial", record.serial},
                    {"removed", disk.is_removed()},
                    {"pull_steps", steps}});
  };
  std::ranges::for_each(snapshot.disks, add_row);
  std::ranges::for_each(snapshot.recently_removed_disks, add_row);
  return rows;
}

Json list_flash_devices(const ClusterSnapshot& snapshot) {
  Json rows = Json::array();
  for (const DiskSummary& device : snapshot.flash_devices)
    rows.push_back(convert_flash_to_json(device));
  return rows;
}

Json list_busiest_volumes(const ClusterSnapshot& snapshot) {
  Json volumes = Json::array();
  for (const VolumeStatistics& volume : snapshot.volumes.volumes) {
    if (volumes.size() == kListedVolumeCount) break;
    volumes.push_back(convert_to_json(volume));
  }
  return volumes;
}

/// Counts only the disks that can receive data.
std::map<std::string, uint64_t> sum_free_space_by_rack(const ClusterSnapshot& snapshot) {
  std::map<std::string, uint64_t> free_bytes;
  for (const DiskSummary& disk : snapshot.disks) {
    if (disk.state != DiskState::active) continue;
    const uint64_t capacity_bytes = disk.record.capacity_bytes;
    free_bytes[disk.record.rack] +=
        capacity_bytes - std::min(capacity_bytes, disk.used_bytes + disk.held_bytes);
  }
  return free_bytes;
}

}  // namespace

Json build_overview(std::string_view controller_name, const ClusterSnapshot& snapshot) {
  Json latencies = Json::array();
  for (const LatencySample& sample : snapshot.latencies) {
    latencies.push_back({{"time", to_unix_seconds(sample.time)},
                         {"read_p99_seconds", to_seconds(sample.read_p99)},
                         {"write_p99_seconds", to_seconds(sample.write_p99)}});
  }
  return {{"controller", controller_name},
          {"time", to_unix_seconds(snapshot.time)},
          {"status", convert_to_json(snapshot.status)},
          {"drain", convert_to_json(sum_estimates(snapshot.drains))},
          {"latencies", std::move(latencies)},
          {"baseline",
           {{"read_p99_seconds", to_seconds(snapshot.baseline.get_read_p99())},
            {"write_p99_seconds", to_seconds(snapshot.baseline.get_write_p99())}}},
          {"latency_ratio", snapshot.status.settings.latency_ratio},
          {"volume_count", snapshot.volumes.volume_count},
          {"volumes", list_busiest_volumes(snapshot)},
          {"events", list_recent_events(snapshot, std::nullopt)},
          {"free_bytes_by_rack", sum_free_space_by_rack(snapshot)},
          {"pullable_disks", list_pullable_disks(snapshot)},
          {"flash_devices", list_flash_devices(snapshot)},
          {"disks", list_disks(snapshot)}};
}

Result<Json> build_disk_details(const ClusterSnapshot& snapshot, DiskId id) {
  // A removed disk has yet to be pulled, so its location stays visible.
  for (const auto* disks : {&snapshot.disks, &snapshot.recently_removed_disks}) {
    const auto disk =
        std::ranges::find(*disks, id, [](auto& summary) { return summary.record.id; });
    if (disk == disks->end()) continue;
    Json details = convert_to_json(*disk);
    details["events"] = list_recent_events(snapshot, id);
    return details;
  }
  return make_error(ErrorCode::not_found, "unknown disk id '{}'; see `evac disk list`", id);
}

}  // namespace evac
