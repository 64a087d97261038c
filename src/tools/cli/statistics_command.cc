#include "protocol/client_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

void append_requests(const RequestStatistics& requests, TableRow& row) {
  row.push_back(fmt::format("{:.0f}", requests.requests_per_second));
  row.push_back(format_size(static_cast<uint64_t>(requests.bytes_per_second)) + "/s");
  row.push_back(requests.p99 == 0s ? "-" : format_duration(requests.p99));
}

Result<void> show_statistics(Invocation& invocation, ClusterSession& session,
                             const std::optional<std::string>& name) {
  if (const std::optional<std::string> loss = session.describe_map_loss()) {
    return make_error(ErrorCode::retry, "{}", *loss);
  }
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "SIZE", "USED", "RESERVED", "READS/S", "READ", "READ P99",
                                 "WRITES/S", "WRITTEN", "WRITE P99", "FAILED", "STALLED"}};
  for (const VolumeStatistics& volume :
       EVAC_TRY(session.call_controller(ListVolumeStatisticsRequest{})).volumes) {
    if (name && volume.name != *name) continue;
    document.push_back(convert_to_json(volume));
    TableRow& row = rows.emplace_back(TableRow{volume.name, format_size(volume.size_bytes),
                                               format_size(volume.used_bytes),
                                               format_size(volume.reserved_bytes)});
    append_requests(volume.reads, row);
    append_requests(volume.writes, row);
    row.push_back(fmt::to_string(volume.reads.failure_count + volume.writes.failure_count));
    row.push_back(fmt::to_string(volume.stalled_count));
  }
  // The statistics can be from an unconfirmed map, which proves no absence. This then fails.
  if (document.empty()) EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  if (name && document.empty()) {
    return make_error(ErrorCode::not_found, "volume '{}' does not exist", *name);
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_statistics_command(Command volume_group) {
  const auto name = std::make_shared<std::optional<std::string>>();
  volume_group
      .add_command("stats", "Show the space, traffic and latency of volumes, the busiest first",
                   {"evac volume stats", "evac volume stats scans --json"},
                   make_cluster_action(show_statistics, name))
      .add_option({"NAME", "", "Show only this volume"}, *name, parse_text);
}

}  // namespace evac
