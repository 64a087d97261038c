#include <map>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace evac {
namespace {

std::vector<TableRow> describe_disks(const std::vector<DiskSummary>& disks) {
  std::map<DiskState, size_t> counts;
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const DiskSummary& disk : disks) {
    ++counts[disk.state];
    if (disk.record.is_lost()) continue;
    used_bytes += disk.used_bytes;
    capacity_bytes += disk.record.capacity_bytes;
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) {
    parts.push_back(fmt::format("{} {}", count, get_state_name(state)));
  }
  return {{"Disks", disks.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "))},
          {"Space", fmt::format("{} of {} used, counting every copy", format_size(used_bytes),
                                format_size(capacity_bytes))}};
}

std::string format_status(const ClusterStatus& status, const std::vector<DiskSummary>& disks) {
  std::vector<TableRow> rows = {{"Health", std::string(get_health_name(status.health))},
                                {"Minimum copies", fmt::to_string(status.min_copies)}};
  std::ranges::move(describe_disks(disks), std::back_inserter(rows));
  rows.push_back({"Extents", fmt::format("{} in total, {} degraded, {} at risk, {} blocked",
                                         status.extent_count, status.extents_degraded,
                                         status.extents_at_risk, status.extents_blocked)});
  if (status.extents_blocked != 0) rows.push_back({"Blocked", describe_blocked_extents(status)});
  rows.push_back({"Evacuation", status.settings.is_evacuation_paused ? "paused" : "enabled"});
  rows.push_back({"Moves", fmt::format("{} active; {} cutovers and {} moved so far",
                                       status.moves_active, status.cutovers_total,
                                       format_size(status.blocks_moved_total * kBlockSize))});
  rows.push_back({"Client p99", describe_client_latency(status)});
  rows.push_back({"Leader", status.leader.empty() ? "none" : status.leader});
  return format_table(rows);
}

Result<void> show_status(Invocation& invocation, ClusterSession& session) {
  const ClusterStatus status = EVAC_TRY(session.call_controller(GetStatusRequest{}));
  std::string text;
  if (!invocation.is_json) text = format_status(status, EVAC_TRY(session.list_disks()));
  print_result(invocation, convert_to_json(status), text);
  return {};
}

Result<void> list_events(Invocation& invocation, ClusterSession& session,
                         const std::optional<DiskId>& selected_disk) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"TIME", "EVENT", "DISK", "MESSAGE"}};
  for (const EventRecord& event : EVAC_TRY(session.call_controller(ListEventsRequest{})).events) {
    if (selected_disk && event.disk != *selected_disk) continue;
    const Json& row = document.emplace_back(convert_to_json(event));
    rows.push_back({row["time"], event.kind, row["disk"], event.message});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_status_commands(Command root) {
  root.add_command("status", "Show the health of the cluster",
                   {"evac status", "evac status --json"}, make_cluster_action(show_status));
  const auto disk = std::make_shared<std::optional<DiskId>>();
  root.add_command("events", "Show why and when disks changed state, oldest first",
                   {"evac events", "evac events --disk disk-1 --json"},
                   make_cluster_action(list_events, disk))
      .add_option({"--disk", "ID", "Show only the events of this disk"}, *disk, parse_disk_id);
}

}  // namespace evac
