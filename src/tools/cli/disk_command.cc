#include <map>

#include "config/text_file.h"
#include "disk/health/risk.h"
#include "disk/health/risk_scores.h"
#include "protocol/storage_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/disk_removal.h"
#include "tools/cli/drain_progress.h"
#include "tools/cli/output.h"
#include "tools/local_cluster/cluster_layout.h"

namespace evac {
namespace {

struct DiskOptions {
  std::vector<std::string> ids;
  std::string id;
  bool is_waiting = false;
  std::optional<double> risk;
  std::string path;
};

/// An absent filter selects every disk.
struct ListOptions {
  std::optional<std::string> server;
  std::optional<std::string> rack;
  std::optional<std::string> firmware;
  std::optional<DiskState> state;
  bool is_plaintext_only = false;
  bool is_id_only = false;
};

struct AddOptions {
  std::string server;
  std::string address;
  AddDiskRequest request;
};

std::string describe_state(const DiskSummary& disk) {
  const char* condition = disk.record.is_slow ? " (slow)" : "";
  return fmt::format("{}{}", get_state_name(disk.state),
                     disk.is_stalled() ? " (stalled)" : condition);
}

/// Model and firmware are empty for a disk that has never had telemetry.
std::string describe_property(const std::string& value) {
  return value.empty() ? "unknown" : value;
}

std::string describe_encryption(const DiskRecord& record) {
  return record.is_encrypted() ? "encrypted" : "plaintext";
}

bool is_selected(const DiskSummary& disk, const ListOptions& options) {
  const auto is_match = [](const auto& filter, const auto& value) {
    return !filter || *filter == value;
  };
  return is_match(options.server, disk.record.server) && is_match(options.rack, disk.record.rack) &&
         is_match(options.firmware, describe_property(disk.record.firmware)) &&
         is_match(options.state, disk.state) &&
         !(options.is_plaintext_only && disk.record.is_encrypted());
}

Result<void> list_disks(Invocation& invocation, ClusterSession& session,
                        const ListOptions& options) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"ID", "SERVER", "RACK", "FIRMWARE", "STATE", "RISK", "EXTENTS",
                                 "USED", "CAPACITY", "ENCRYPTION"}};
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (!is_selected(disk, options)) continue;
    const DiskRecord& record = disk.record;
    if (invocation.is_json) document.push_back(convert_to_json(disk));
    rows.push_back({fmt::format("{}", record.id), record.server, record.rack,
                    describe_property(record.firmware), describe_state(disk),
                    fmt::format("{:.3f}", disk.risk.risk), fmt::to_string(disk.extent_count),
                    format_size(disk.used_bytes), format_size(record.capacity_bytes),
                    describe_encryption(record)});
  }
  if (options.is_id_only && !invocation.is_json) {
    for (const TableRow& row : std::span(rows).subspan(1)) fmt::print("{}\n", row.front());
  } else {
    print_result(invocation, document, format_table(rows));
  }
  return {};
}

Result<void> show_disk(Invocation& invocation, ClusterSession& session,
                       const DiskOptions& options) {
  const DiskSummary disk = EVAC_TRY(session.find_disks({options.id})).front();
  const DiskRecord& record = disk.record;
  std::vector<TableRow> rows = {
      {"Disk", fmt::format("{}", record.id)},
      {"State", describe_state(disk)},
      {"Server", fmt::format("{} in {}, at {}", record.server, record.rack, record.address)},
      {"Path", record.path},
      {"Encryption", describe_encryption(record)},
      {"Model", fmt::format("{}, firmware {}", describe_property(record.model),
                            describe_property(record.firmware))},
      {"Space", fmt::format("{} of {} used by {} extents", format_size(disk.used_bytes),
                            format_size(record.capacity_bytes), disk.extent_count)},
      {"Service time", format_duration(disk.service_time)},
      {"Last scrub", disk.last_scrub_time ? format_utc_time(*disk.last_scrub_time) : "none yet"},
      {"Errors", fmt::format("{} read, {} write, {} checksum since the server started",
                             disk.faults.read_errors, disk.faults.write_errors,
                             disk.faults.checksum_errors)}};
  if (record.is_flagged()) {
    const bool is_ordered = record.drain_cause == DrainCause::operator_order;
    rows.push_back({"Drain cause", is_ordered ? "operator order" : "risk score"});
  }
  if (record.external_risk) {
    rows.push_back({"External risk", fmt::to_string(*record.external_risk)});
  }
  rows.push_back({"Risk", fmt::format("{:.3f}", disk.risk.risk)});
  if (disk.risk.reasons.empty()) rows.push_back({"", "no warning sign in the telemetry"});
  for (const std::string& reason : disk.risk.reasons) rows.push_back({"", reason});
  print_result(invocation, convert_to_json(disk), format_table(rows));
  return {};
}

/// Returns the disks as they were before the change.
Result<std::vector<DiskSummary>> change_disks(ClusterSession& session, DiskAction action,
                                              const std::vector<std::string>& ids) {
  std::vector<DiskSummary> disks = EVAC_TRY(session.find_disks(ids));
  ChangeDisksRequest request{action};
  for (const DiskSummary& disk : disks) request.disks.push_back(disk.record.id);
  EVAC_TRY(session.call_controller(request));
  return disks;
}

void print_change(const Invocation& invocation, std::string_view label,
                  const std::vector<std::string>& ids) {
  print_result(invocation, {{"disks", ids}}, fmt::format("{}: {}", label, fmt::join(ids, " ")));
}

auto make_change_function(DiskAction action, std::string_view label) {
  return [=](Invocation& invocation, ClusterSession& session,
             const DiskOptions& options) -> Result<void> {
    EVAC_TRY(change_disks(session, action, options.ids));
    print_change(invocation, label, options.ids);
    return {};
  };
}

Result<void> drain_disks(Invocation& invocation, ClusterSession& session,
                         const DiskOptions& options) {
  const auto disks = EVAC_TRY(change_disks(session, DiskAction::drain, options.ids));
  if (options.is_waiting) EVAC_TRY(wait_for_drain(session, disks));
  print_change(invocation, options.is_waiting ? "Drained" : "Draining", options.ids);
  return {};
}

Result<void> undrain_disks(Invocation& invocation, ClusterSession& session,
                           const DiskOptions& options) {
  const auto disks = EVAC_TRY(change_disks(session, DiskAction::undrain, options.ids));
  print_change(invocation, "Returned to service", options.ids);
  for (const DiskSummary& disk : disks) {
    if (!disk.record.health.is_flagged) continue;
    fmt::print(stderr,
               "Warning: the telemetry of {0} predicts a failure ({1}); `evac disk drain {0}` "
               "resumes its drain\n",
               disk.record.id, assess_risk(disk.record.health, {}).reasons.front());
  }
  return {};
}

Result<void> wait_for_disks(Invocation& invocation, ClusterSession& session,
                            const DiskOptions& options) {
  EVAC_TRY(wait_for_drain(session, EVAC_TRY(session.find_disks(options.ids))));
  print_change(invocation, "Drained", options.ids);
  return {};
}

Result<void> accept_salvage(Invocation& invocation, ClusterSession& session,
                            const DiskOptions& options) {
  for (const DiskSummary& disk : EVAC_TRY(session.find_disks(options.ids))) {
    EVAC_TRY(session.get_loop().run(
        session.call_shard(disk.record.address, AcceptSalvageRequest{{disk.record.id}})));
  }
  print_change(invocation, "Salvaged blocks accepted", options.ids);
  return {};
}

Result<void> set_disk_risk(Invocation& invocation, ClusterSession& session,
                           const DiskOptions& options) {
  const DiskId disk = EVAC_TRY(parse_disk_id(options.id));
  EVAC_TRY(session.call_controller(SetDiskRiskRequest{{{disk, options.risk}}}));
  print_change(invocation, options.risk ? "External risk set" : "External risk withdrawn",
               {options.id});
  return {};
}

Result<void> import_risk_scores(Invocation& invocation, ClusterSession& session,
                                const DiskOptions& options) {
  const auto scores =
      parse_risk_scores(EVAC_TRY(read_text_file(options.path, kMaximumRiskScoreBytes)));
  if (!scores) {
    return make_error(scores.error().code, "{}: {}", options.path, scores.error().message);
  }
  EVAC_TRY(session.call_controller(SetDiskRiskRequest{*scores}, SetDiskRiskRequest::kTimeout));
  const std::vector<DiskSummary> disks = EVAC_TRY(session.list_disks());
  size_t score_count = 0;
  for (const ExternalRisk& score : *scores) {
    if (std::ranges::binary_search(disks, score.disk, {},
                                   [](const DiskSummary& disk) { return disk.record.id; })) {
      ++score_count;
    } else {
      fmt::print(stderr, "Warning: ignored the score of {}, which was removed\n", score.disk);
    }
  }
  print_result(invocation, {{"score_count", score_count}},
               fmt::format("External risk scores imported: {}", score_count));
  return {};
}

/// Fills in the defaults of a local cluster, and returns the addresses of the server's shards.
Result<std::vector<std::string>> apply_local_defaults(const std::filesystem::path& directory,
                                                      AddOptions& options) {
  const ClusterLayout layout = EVAC_TRY(ClusterLayout::load(directory));
  const LocalProcess server = EVAC_TRY(layout.find_process(options.server, "storage"));
  AddDiskRequest& request = options.request;
  if (request.size_bytes == 0) request.size_bytes = layout.get_options().disk_size;
  if (request.path.empty()) {
    request.path = server.get_data_directory() /
                   fmt::format("added-{:08x}.img", static_cast<uint32_t>(get_random()()));
  }
  request.path = std::filesystem::absolute(request.path).lexically_normal();
  return server.addresses;
}

/// Returns the shard with the fewest working disks, of `addresses` and those that the map knows.
Result<std::string> select_shard(ClusterSession& session, const std::string& server,
                                 const std::vector<std::string>& addresses) {
  std::map<std::string, size_t> disk_counts;
  for (const std::string& address : addresses) disk_counts[address] = 0;
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (disk.record.server != server) continue;
    disk_counts[disk.record.address] += disk.record.is_lost() ? 0 : 1;
  }
  if (disk_counts.empty()) {
    return make_error(ErrorCode::not_found,
                      "the map records no disk of server '{}': check the name with `evac disk "
                      "list`, or pass --address for a server without disks",
                      server);
  }
  return std::ranges::min_element(disk_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

Result<void> add_disk(Invocation& invocation, ClusterSession& session, AddOptions& options) {
  std::vector<std::string> addresses;
  if (ClusterLayout::exists(invocation.cluster_path)) {
    addresses = EVAC_TRY(apply_local_defaults(invocation.cluster_path, options));
  } else if (!options.request.path.starts_with('/')) {
    return invocation.make_usage_error(
        fmt::format("--path must be an absolute path on server {}, not '{}'", options.server,
                    options.request.path));
  }
  if (options.address.empty()) {
    options.address = EVAC_TRY(select_shard(session, options.server, addresses));
  }
  const auto response =
      session.get_loop().run(session.call_shard(options.address, options.request));
  if (!response) {
    return make_error(response.error().code, "cannot add {} to server {}: {}", options.request.path,
                      options.server, response.error().message);
  }
  const std::string id = fmt::format("{}", response->disk);
  print_result(invocation, {{"id", id}}, id);
  return {};
}

void register_list_command(Command group) {
  const auto options = std::make_shared<ListOptions>();
  group
      .add_command("list", "List the disks",
                   {"evac disk list", "evac disk list --state draining --json",
                    "evac disk drain $(evac disk list --server storage-0 --ids)"},
                   make_cluster_action(list_disks, options))
      .add_option({"--server", "NAME", "Only the disks of this server"}, options->server,
                  parse_text)
      .add_option({"--rack", "NAME", "Only the disks in this rack"}, options->rack, parse_text)
      .add_option({"--firmware", "VERSION", "Only the disks with this firmware"}, options->firmware,
                  parse_text)
      .add_option({"--state", "STATE", "Only active, draining, drained, offline or failed disks"},
                  options->state,
                  make_enumeration_parser<DiskState>(
                      {"active", "draining", "drained", "offline", "failed"}))
      .add_flag("--plaintext", "Only the disks that are not encrypted", options->is_plaintext_only)
      .add_flag("--ids", "Print only the ids, one to a line", options->is_id_only);
}

void register_add_command(Command group) {
  const auto options = std::make_shared<AddOptions>();
  group
      .add_command("add", "Add an empty disk to a running server and print its id",
                   {"evac disk add --server storage-0",
                    "evac disk add --server storage-0 --path /dev/disk/by-id/ata-ST4000_Z301"},
                   make_cluster_action(add_disk, options))
      .add_option({"--server", "NAME", "Name of the storage server", Presence::required},
                  options->server, parse_text)
      .add_option({"--path", "PATH", "File or block device; optional on a local cluster"},
                  options->request.path, parse_text)
      .add_option({"--size", "SIZE", "Size of the file to create if PATH does not exist"},
                  options->request.size_bytes, parse_disk_size)
      .add_option({"--address", "HOST:PORT", "Address of a server that has no disk in the map"},
                  options->address, parse_address_text);
}

}  // namespace

void register_disk_commands(Command root) {
  const auto options = std::make_shared<DiskOptions>();
  Command group = root.add_group("disk", "Inspect, drain, add and remove disks");
  const auto add_list_command = [&](const std::string& name, const std::string& description,
                                    const std::string& example, auto function) {
    return group.add_command(name, description, {example}, make_cluster_action(function, options))
        .add_list(make_disk_list_option(), options->ids);
  };
  const OptionSpecification id{"ID", "", "Disk id from `evac disk list`", Presence::required};

  register_list_command(group);
  group
      .add_command("show", "Show one disk and explain its risk score", {"evac disk show disk-1"},
                   make_cluster_action(show_disk, options))
      .add_option(id, options->id, parse_text);
  add_list_command("drain", "Move every copy off the disks", "evac disk drain disk-1 disk-2 --wait",
                   drain_disks)
      .add_flag("--wait", "Show progress until all of the disks are drained", options->is_waiting);
  add_list_command("wait", "Show the progress of running drains without ordering one",
                   "evac disk wait disk-1", wait_for_disks);
  add_list_command("undrain", "Cancel a drain and return the disks to service",
                   "evac disk undrain disk-1", undrain_disks);
  register_add_command(group);
  add_list_command("remove", "Unregister drained or failed disks, and erase drained plaintext ones",
                   "evac disk remove disk-1",
                   [](Invocation& invocation, ClusterSession& session, const DiskOptions& values) {
                     return remove_disks(invocation, session, values.ids);
                   });
  add_list_command("fail", "Confirm that offline disks are powered off or destroyed",
                   "evac disk fail disk-1",
                   make_change_function(DiskAction::mark_failed, "Marked as failed"));
  add_list_command("accept-salvage", "Serve salvaged blocks that no other copy can confirm",
                   "evac disk accept-salvage disk-1", accept_salvage);
  group
      .add_command("set-risk", "Set a risk score from an external health model",
                   {"evac disk set-risk disk-1 0.9", "evac disk set-risk disk-1 none"},
                   make_cluster_action(set_disk_risk, options))
      .add_option(id, options->id, parse_text)
      .add_option({"RISK", "", "A score in 0..1, or none to withdraw it", Presence::required},
                  options->risk, parse_risk);
  group
      .add_command("import-risk", "Set the external risk scores of many disks from a file",
                   {"evac disk import-risk scores.csv", "model | evac disk import-risk /dev/stdin"},
                   make_cluster_action(import_risk_scores, options))
      .add_option(
          {"FILE", "", "CSV or a JSON array, with the fields id and risk", Presence::required},
          options->path, parse_text);
}

}  // namespace evac
